# A reader that had finished kept its epoch for four minutes more

**How it showed.** In the simulator, an old epoch's class blocks were still on the disks five minutes after the last query.
The leader's clock was slow.

**Cause.** A delayed copy of a reader's first note reached the next leader, which did not know that the reader had finished.
Reading the code showed two more ways. A reader gave up saying that it had finished after 10 s, and a leader forgot that
note if it came before the first.

**Fix.** A leader takes a new reader only from a note that names its own term, which each reply gives. It remembers every
reader that finishes, and a client keeps saying so for as long as its epoch would be kept.

**Tests.** `a_late_copy_of_a_finished_readers_note_keeps_nothing_under_the_next_leader` and
`a_reader_that_finishes_during_an_outage_says_so_afterwards`.

**Cost.** One more request for a query on a running job. `NoteReader` has a new field and a reply.

**Found by:** the simulator.
