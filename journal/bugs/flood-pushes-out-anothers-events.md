# A flood of two kinds of event pushed out another user's events

**How it showed.** An admin had 7,001 events of one kind. Another user repeated `keep` and `keep --undo` until the log was full.
The admin was left with 6,666 events, and that user with 13,333.

**Cause.** The log dropped from the largest group of one user and one action. A user who spread a flood over several actions had
several smaller groups.

**Fix.** It now finds the user who has the most in all, and drops from that user's largest group. The same order is used when
events give way to a job.

A user who has more events than the flooder still loses some to a flood, until the two have equally many. No rule can prevent
that. A log in which one user works and then another floods is, event for event, a log in which the first floods and then the
second works. To charge whoever adds an event would let the first flood keep the whole log for ever.

**Test.** `a_flood_of_several_kinds_of_event_pushes_out_none_of_a_user_who_has_fewer` in `crates/leader/tests/accounts`.

**Cost.** Each event that is dropped takes one more pass over the groups.

**Found by:** a tester of the operator's tools.
