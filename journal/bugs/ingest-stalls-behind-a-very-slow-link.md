# ingest-stalls-behind-a-very-slow-link

**How it showed.** One of three machines had all the `--local-parts`, behind a steady link of 40 kbit/s. It sent 790 kB where 360 are needed, and the job stayed stalled.
At 400 kbit/s it finished.

**Found by:** a tester of the known faults.

**The cause.** By reading, a connection must carry 16 KiB within one timeout. The node was also seen to miss heartbeats.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** None. The script takes three minutes.
