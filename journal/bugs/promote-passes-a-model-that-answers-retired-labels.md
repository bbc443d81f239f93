# `promote` passed a model that answers retired labels

**How it showed.** The store recorded a top-1 of 85.7%, and its right answers fell from 86.0% to 57.3%.

**Cause.** The gate renamed the new model's classes by the store's maps, and nothing renames its answers.

**Fix.** A model is rejected if it has a class that the maps up to its week rename. Later weeks' maps do not count, as they may be recorded while it trains.

**Test.** `test_a_model_that_answers_a_retired_label_is_stopped` in `python/tests/test_store_weeks.py`.

**Cost.** Rows with old names must be trained with `--earlier-label-map STORE`.

**Found by:** a tester.
