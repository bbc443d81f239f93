# forced-recovery-reuses-numbers

**How it showed.** A cluster had two histories. One had the jobs 2 to 5, and the other one job of 150 epochs. `cluster recover --force` took the
second, and the next job got the number 3.

**Found by:** a tester of the operator's tools.

**The cause.** The recovery skipped as many numbers as the lost history had more changes than the chosen one. That is right only if it continues
the chosen one. After a fork the difference is zero whenever the chosen one is the longer, and `--force` takes the longer.

**The fix.** The changes are counted from the last one that both histories are known to share. If the records do not know the lost history's
last leader, all of its changes count.

**The tests.** `test_a_forced_recovery_skips_the_job_numbers_of_the_shorter_history` and
`a_longer_history_may_still_lack_many_changes_of_a_shorter_one`.

**The cost.** A recovery that loses changes can skip many more job numbers, up to one for each change that the cluster has ever made.
