# export-of-millions-of-classes-passes-its-memory-bound

**How it showed.** The export of a job of 2.2 million classes peaked at 729 and 711 MiB, for a folder of 258 MB. A million classes took 337 MiB. The manual promises about
512.

**Found by:** a tester of the core.

**The cause.** By reading, only blocks and normalizers are bounded. The client keeps the catalogue's header and the schedule, and opens the whole model once more while it
has them. The shares were not measured.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. It could drop both before it reads the folder back, and stream the labels.

**The test.** None. The script's nodes need about 4 GB.
