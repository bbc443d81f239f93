# stale-upload-refuses-job

**How it showed.** `submit --key` was killed twice while it uploaded, and was run again at once. It ended with status 3, "the job cannot fit", and
advised more disk. The same command succeeded a minute later.

**Found by:** a tester of the core.

**The cause.** The copies of every unfinished upload counted towards what this one needs. That included those of clients that had died, and the
further copies of pieces that had been sent again.

**The fix.** Only the upload's own pieces count, each with as many copies as it needs. If the rest fills the disks, the client is told to try again.

**The test.** `only_an_uploads_own_pieces_show_that_it_cannot_fit`.

**The cost.** Two uploads that each fit, but not together, now try for 20 s and end with status 1, where they ended with status 3 after 2 s.
