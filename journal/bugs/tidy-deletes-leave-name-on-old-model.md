# tidy-deletes-leave-name-on-old-model

**How it showed.** A script deleted each week's job once it was archived. After the upgrade, the name stayed with the last model of 0.6.0. The fix of names caused this, and a tester of that fix found it.

**Found by:** a tester.

**The cause.** A model without a note counted as one whose job had not been deleted.

**The fix.** It outranks no later model, which is how 0.6.0 ranked it.

**The test.** `models_without_notes_come_first_in_the_order_of_their_times`.

**The cost.** Deleting a job does not give its name back to a model whose own job had gone before the upgrade.
