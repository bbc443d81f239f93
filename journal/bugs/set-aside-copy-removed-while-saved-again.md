# A copy that was set aside was removed while its object was being saved again

**How it showed.** In the simulator at e5a49b2c, seed 270731681 (`--data dense --recipe exact`) broke promise 1. No disk
could be read, so a shard of normalizers was made again. Its earlier copies were removed just after the epoch's commit,
and nobody had read the new ones.

**Cause.** Until a task's result is accepted, no job wants its object. The readable copies of such an object were kept if
a running task had saved another. Those that were set aside were not.

**Fix.** One rule now covers both, and a new copy counts for it even if it has been set aside itself.

**Test.** `a_copy_that_is_set_aside_is_kept_while_its_object_is_being_saved_again`.

**Cost.** Such a copy takes its disk until the task ends.

**Found by:** the simulator.
