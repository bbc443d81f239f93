# No disk was reserved for a warm start's own header

**How it showed.** A warm start whose data does not name its columns saves a header with its parent's names. With a parent's
header of 100 MiB, a job was admitted to two disks of 200 MiB, which cannot hold that header, the job's own and a model.

**Cause.** The reservation counted the data set's catalogue and the schedule, but not the header that is made with the
schedule.

**Fix.** A warm start retains the size of its data's header and its parent's together, and that counts as one of its large
objects.

**Test.** `a_warm_start_is_admitted_only_with_the_disk_for_its_own_header` in `crates/leader/src/queue/tests.rs`.

**Cost.** The leader cannot see whether the header will be needed, so every warm start reserves it until it ends. `plan` does
not know the parent's size, and leaves it out.

**Found by:** a reader of the code.
