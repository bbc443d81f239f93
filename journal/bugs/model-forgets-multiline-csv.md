# A model forgot that it was trained with `--format multiline-csv`

**How it showed.** `predict`, `evaluate`, `audit` and a warm start refused the very file that the model was trained on,
unless each was given the format again. Python's `evaluate` takes no format, so it could not read that file at all.

**Cause.** A model keeps no format, because later files may have another. But `multiline-csv` also says something about the
values, and that was dropped with it.

**Fix.** The model's reading options have `trusted_lines`, which a warm start inherits. It is twice the lines of the longest
such value in training, and at least eight. If no format is given, a value of up to that many lines that look like rows gives
a warning in place of a refusal. `--format csv` brings the refusal back. The first version trusted values of any length, so
a stray quote in a later file could take in 140 rows.

**Test.** `a_model_remembers_that_its_values_may_look_like_rows`.

**Cost.** Such a model only warns of a later stray quote that takes in so few lines. Models that were saved earlier still need the format.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
