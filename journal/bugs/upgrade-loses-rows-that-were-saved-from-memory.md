# An upgrade lost the rows that were saved from memory

**How it showed.** Two disks lost a job's uploaded rows, and it trained on from its stand-ins under 0.11.0. After the upgrade its error said that the data was kept,
and the advised `--data-of` failed, because every copy was gone.

**Found by:** a tester of the leads that others had left.

**The cause.** Only the release that saved a stand-in loads it. The new release ignored the list, so the objects were collected as garbage.

**The fix.** The migration does not begin while an unfinished job has stand-ins, and says so. Nothing has changed by then, so the former release takes the cluster back and finishes the job.

Turning a stand-in back into stored rows lost without a trial. `Schedule::index` has clamped, scaled, whitened and rounded the values, dropped the groups, and
whitened the vectors, and the layout of a vector's rows changed between 0.11.0 and 0.12.0. A job on such rows would give a model that no files give.

**The test.** `no_record_is_migrated_while_a_job_trains_on_rows_from_a_memory`, and a unit test beside the check. The tester's script expects the job to go on under the new release,
so the fix takes away its set-up. A second tester's script saw the refusal on real programs, and 0.11.0 go on afterwards. It needs that release's program, so it is not in the project.

**The cost.** One such job holds up the upgrade of its whole cluster, until it ends or is cancelled. The check runs with a migration, so a release that changes the recipe must raise the records' version too.
