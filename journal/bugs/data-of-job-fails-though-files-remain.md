# A job failed for an object that another job could rebuild

**How it showed.** A `--data-of` job failed when it lost an example block, although the files were there. A warm start
failed while its parent was being rebuilt.

**Cause.** Each job judged a loss alone, and only the first job knew where the files were.

**Fix.** A `--data-of` job gets its own record of the paths, so it can read them even after the first job is deleted. At
each review the jobs first list what they are going to rebuild, and no job gives up on those objects.

**Test.** `a_job_that_took_anothers_data_reads_the_files_again_even_if_that_job_is_deleted` and
`a_warm_start_waits_while_its_parent_is_rebuilt`, in `crates/sim/tests/regressions/absences.rs`.

**Cost.** One new record. Such a job now has the same working space reserved for reading files as the first job has.

**A parent that has been deleted.** A warm start keeps its parent's model, with as many copies as it asks for, but not
the parent's data and normalizers. Deleting the parent removes those, as its owner has asked. A class block is a function
of them, so if every copy of one is then destroyed, nothing is left from which to compute it. No fix is possible short of
keeping the data of every ancestor, which would undo `delete`. This is the limit of two copies (CV23). The child's own
model is affected only if it loses every copy of one of its own blocks too, and its status names what is gone.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
