# honest-model-of-old-dense-data-fails-audit

**How it showed.** `--data-of` on a dense matrix that 0.5.0 had stored gave other bits than the file, and `audit` ended with status 4.

**Found by:** a tester.

**The cause.** Whether this build would store the same data was guessed from the catalogue's version and the kind of features. The guess missed the stored order of the classes.

**The fix.** A data set's record has the recipe of the release that stored it. A model of any earlier release's data is marked, and its job has a warning. `audit` still tries such a model. It passes if all agrees, and otherwise ends with status 2, because a difference shows nothing. The same field keeps a restarted `--shared` job from counting on its files to make such data again.

**Not taken.** Giving the files' model is not possible in general: the stored rows are already numbered, scaled and rounded, and the files may be gone.

**The test.** `test_new_models_of_old_data_open_and_are_not_called_forged`.

**The cost.** One field in a record and one in a reply.
