# brief-absence-of-the-state-ends-every-machine

**How it showed.** Six seconds without the state's mount ended every machine.

**Found by:** a tester who followed up others' leads.

**The cause.** The first "not found" was taken for a deletion.

**The fix.** A machine notes the identity of each folder down to the state. The state counts as deleted only if the nearest folder that is left is the same one, and after 12 s. Without its volume a machine waits ten minutes.

**The test.** `only_a_lasting_absence_from_a_volume_that_is_there_ends_the_run`, and `a_state_is_not_missing_if_another_folder_has_come_in_the_place_of_one_above_it`.

**The cost.** Machines notice a deletion 12 s later.
