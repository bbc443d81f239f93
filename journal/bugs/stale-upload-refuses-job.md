# stale-upload-refuses-job

**How it showed.** `submit --key` was killed twice while it uploaded, and was run again at once. It ended with status 3, "the job cannot fit", and
advised more disk. The same command succeeded a minute later.

**Found by:** a tester of the core.

**The cause.** The copies of every unfinished upload counted towards what this one needs. That included those of clients that had died, and the
further copies of pieces that had been sent again.

**A failed attempt.** Only the upload's own pieces were counted, and the client was told to try again if others filled the disks. But the leader
is asked about one more piece, and does not know how large the upload is. So a single stray copy made an upload that can never fit end with "try
again later", in 15 of 28 runs on 8 and 12 nodes, as a tester of the fix showed. The job that fitted still failed, because the client gives up
after 20 s. That was worse, so it was undone. A fix needs the upload's whole size in the request.

**The test.** `an_upload_is_not_refused_for_the_disk_that_a_dead_one_takes`.

**The fix.** The client now states the upload's whole size, from a compressed sample, and its lease reserves that. An upload that fits alone but
not beside the others is told to try again, and leases that have been silent for 10 s then end, which is within the client's 20 s. One that
cannot fit alone is refused as before. The same rule holds for a quota.

**Quotas after a fault.** After any node left or joined, each review used to forget the pieces that were on their way, and an upload reached 1.4
times its quota. Charges are now kept for each node, and only a lost node's are dropped. Each piece also says how much its client has begun to
send, which tells a new leader. The same upload then reached 0.57 times its quota.
