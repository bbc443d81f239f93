# `wait` vouched for a model that the archive had lost

**How it showed.** A job had dropped its cache, and its folder was removed from the archive. `wait` succeeded, and `delete` said that
the model stayed, as it removed the uploaded rows.

**Cause.** Only a job whose model the nodes could write again was checked. Nor was one that is set aside.

**Fix.** A dropped model is opened too, in the present archive or at its former address. `wait` fails if it is not there. Its stored
rows then go only with `--force`, which a job that is set aside and may be done needs too.

**Tests.** The case of this name, and `a_done_job_that_is_set_aside_is_deleted_only_by_force`.

**Cost.** Such a job's `wait` and `delete` read its model twice. If you prune the archive, the jobs that still have rows do not expire.

**Found by:** a tester.
