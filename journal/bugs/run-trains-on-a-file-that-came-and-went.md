# run-trains-on-a-file-that-came-and-went

**How it showed.** A file that came after the pin, and went soon after it was read, was learnt.

**Found by:** a tester of `run`.

**The cause.** The job listed the files itself, and the pin was compared with a third listing until that passed.

**The fix.** The pinned files are part of the submission, and the job lists only those.

**The test.** The case of this name in `tests/bugs`.

**The cost.** A submission has 16 bytes for each file, up to 16,384.
