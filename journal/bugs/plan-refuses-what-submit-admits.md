# plan-refuses-what-submit-admits

**How it showed.** For a job of 40,000 classes, `plan` needed nodes of 53 MiB, and the job finished on nodes of 50. The manual says that the two agree within 2%.

**Found by:** a tester of the known faults.

**The cause.** By reading, it is in the planner's estimate of what ingest needs. Which term differs was not found.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because its nodes have so little memory that a job may not start in time.
