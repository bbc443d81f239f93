# resume-ignores-the-names

**How it showed.** A warm start on a matrix was interrupted, and run again with other names for its columns. It resumed
from the checkpoint, whose weights had come from other columns of the parent.

**Found by:** a tester of the clients, and by a developer who looked for other places with the cause of
[compare-omits-the-names](compare-omits-the-names.md).

**The cause.** A checkpoint was identified by the data's hash, the training options and the schedule. None of them covers
the names or `same_indices`.

**The fix.** The identity of a warm start with names covers both.

**The test.** `a_warm_start_is_not_resumed_with_its_columns_matched_in_another_way`, in `crates/local/tests/local/resume.rs`.

**The cost.** Such a job starts afresh if an earlier build saved its checkpoint.
