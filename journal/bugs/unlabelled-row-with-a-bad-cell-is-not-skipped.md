# An unlabelled row with a bad cell was not skipped

**How it showed.** With `--skip-label ''`, such a row ended the job with 2.

**Cause.** A bad row had its own test of whether it was wanted. That could not tell an empty label from one that had not been
read, and knew neither missing marks nor label maps.

**Fix.** Readers note when they have passed the label, and a bad row then takes the test that every row does.

**Test.** `test_a_row_without_a_label_may_be_bad`.

**Cost.** None.

**Found by:** a tester who worked as a catalogue's scientist.
