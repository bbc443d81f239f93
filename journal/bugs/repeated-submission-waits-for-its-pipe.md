# repeated-submission-waits-for-its-pipe

**How it showed.** Repeating `submit --key` with a named pipe that nobody wrote to again blocked for ever.

**The cause.** A repeat reads its pipes to their ends so that their writers do not fail, and opening one waits for a writer.

**The fix.** The pipe is opened without waiting, and a writer then gets 5 s to appear.

**The test.** `a_repeated_submission_does_not_wait_for_ever_for_its_named_pipe`, in `crates/cli/tests/retrain/sources.rs`.

**The cost.** A writer that opens the pipe later than that finds no reader, and waits.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
