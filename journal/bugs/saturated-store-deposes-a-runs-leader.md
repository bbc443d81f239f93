# A saturated store deposed a run's leader

**How it showed.** Three machines read from a bucket of 1.2 MB/s, and the term went from 1 to 22.

**Cause.** Renewals waited behind the read-ahead for longer than their fixed limit, and the leader took that for its own fault.

**Fix.** Time limits follow the pace of the store. An overdue leader asks followers to try the state, and stays unless they
succeed. Readers halve their requests when answers come late. See [crowds.md](../crowds.md).

**Test.** `a_leader_keeps_its_term_while_the_store_is_slow_for_everyone`,
`a_leader_that_alone_is_cut_off_from_the_store_gives_way` and
`it_doubles_while_answers_are_prompt_and_halves_while_they_are_late`.

**Cost.** A reader begins with 8 requests under way, and needs four round trips to reach 128.

**Found by:** a tester of the known faults.
