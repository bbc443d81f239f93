# A model forgot that it was trained with `--format multiline-csv`

**How it showed.** `predict`, `evaluate`, `audit` and a warm start refused the very file that the model was trained on,
unless each was given the format again. Python's `evaluate` takes no format, so it could not read that file at all.

**Cause.** A model keeps no format, because later files may have another. But `multiline-csv` also says something about the
values, and that was dropped with it.

**Fix.** The model's reading options have `had_multiline_values`, which a warm start inherits. If no format is given, a
value whose lines look like rows then gives a warning in place of a refusal. `--format csv` brings the refusal back.

**Test.** `a_model_remembers_that_its_values_may_look_like_rows`.

**Cost.** Such a model only warns of a stray quote in a later file. Models that were saved earlier still need the format.
