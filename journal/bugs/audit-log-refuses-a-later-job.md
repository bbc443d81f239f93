# A long audit log got a later job refused

**How it showed.** On small nodes, a job that was admitted beside 2,000 events was refused beside 19,000. Nobody can delete
events, so one user's flood kept such jobs out for good.

**Cause.** The log stopped growing for the jobs that were admitted already, but admission took its size as fixed.

**Fix.** If a job would be refused, but not with a shorter log, old events are dropped until it is not. They come from the user
and the kind of action that have the most. The checks that come before a job's size is known leave those events out too.

Each user keeps their latest 1,000 events of each kind. Without that limit, anyone could empty the log by submitting a job of
the right size. Those events count like the users' own records, and a job that does not fit beside them is refused with the
memory that it needs.

**Test.** `a_long_audit_log_gives_way_to_a_later_job_but_keeps_many_events_of_each_user` in `crates/leader/tests/leader.rs`.

**Cost.** A job that only just fits can cost old events of other users. A refusal is judged twice if the log is long.

**Found by:** a reader of the code.
