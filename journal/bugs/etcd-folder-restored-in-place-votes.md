# An etcd member voted with a disk that had been restored in place

**How it showed.** An old copy was written over a member's folder while a second member lagged and the third was down.
After 5 s it made a quorum, and etcd had lost a finished job. A roll-back of the volume did the same.

**Cause.** The seal was only the folder's inode and birth time, and a sealed member resumed without the silent one, on
trust.

**Fix.** The seal now has the change time of a file in the folder, which a copy cannot set. That misses `rsync` and
volumes, and so would anything else that is kept on the disk. So the burden of proof is reversed: without every member's
answer, a member resumes only if a *witness* outside the disk shows that its log is as long as it ever was. The launcher
follows the log, and notes its position in `/dev/shm` (`etcd_member/witness.rs`). A member that starts with no witness,
beside the best log, gets one only when it has caught up, and until then no third member joins it on trust.

Always waiting for all three would have been simpler. But then any restart of one member would stop the cluster while
another is down.

The 5 s had also hidden two faults in the ranking: a learner, or a disk that etcd cannot use, could be one of the best
two. The third member would now have waited for ever after a reboot, so both rank last.

**Tests.** `a_write_survives_an_old_copy_that_is_written_over_a_members_folder`,
`a_write_survives_a_volume_that_is_rolled_back`, the same `_while_its_machine_is_down`, and
`all_machines_can_reboot_and_two_members_can_then_restart_without_the_third`.

**Cost.** If one member is down and another's machine reboots, etcd waits until the first answers or an operator makes
the file `resume-anyway`. It used to resume after 5 s. The launcher reads the end of the log 50 times a second. `chown
-R` makes a folder count as a copy. A roll-back by less than 20 ms, or of the memory too, is still not noticed.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
