# machine-lost-in-ingest-gets-the-run-refused-for-good

**How it showed.** One of two machines was lost in ingest, and the run was refused for good.

**Found by:** a tester of `run`.

**The cause.** The refusal was judged by the machines that had been up at the submission.

**The fix.** It is judged by the fewest that were up during the job.

**The test.** `a_refusal_stands_only_if_every_machine_was_up_throughout`.

**The cost.** None.
