# A woken leader of a deleted state stopped the next run

**How it showed.** It appended far ahead of the new run's log, which nobody could then read.

**Cause.** An entry did not say whose it was, and a leader writes before it looks.

**Fix.** After a pause or a failed request, a process looks for its own key before it writes. A write that was already on its way
names its run, and the next run passes over it. See [empty-states.md](../empty-states.md).

**Test.** `a_run_passes_over_a_late_entry_of_the_run_before_it` and `a_process_writes_nothing_once_its_key_has_gone`.

**Cost.** One read after each pause or failure, and 80 bytes in each entry.

**Found by:** a tester who followed up earlier leads.
