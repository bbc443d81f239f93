# `tune` refused text options that the manual offers

**How it showed.** `--try terms=`, `text-features=` and `join-text=` ended with 2.

**Cause.** They had not been added to the options that can be tried.

**Fix.** They have been. A plus stands for a comma within one value.

**Test.** `test_every_text_option_can_be_tried`.

**Cost.** None.

**Found by:** a tester who worked as a catalogue's scientist.
