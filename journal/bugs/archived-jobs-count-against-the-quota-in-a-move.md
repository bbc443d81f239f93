# archived-jobs-count-against-the-quota-in-a-move

**How it showed.** A user with a quota of 5 MiB and ten archived jobs had her next job refused with status 3 while the archive was moved, and while another user's warm
starts used her models. Before and after, it was admitted.

**Found by:** a tester.

**The cause.** By reading, a job's copies count as a cache only if the present archive has its model, and it is not lent.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. Such copies could count as disk that will come free, so that the job waits.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because the move and the warm starts must still be under way.
