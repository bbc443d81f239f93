# The gate called a sound week with new classes worse

**How it showed.** With a fifth of a new department's test rows, two of five sound models got status 5.

**Cause.** The rows that new classes may take were estimated from their test rows, with a fixed slack of 2.

**Fix.** The estimate is scaled by the new classes' odds in training over their odds in the test rows. A fall that only this explains gives status 2, since misfiled rows look the same.

**Test.** `python/tests/test_gate_proof.py`: `test_too_few_test_rows_of_new_classes_do_not_make_a_sound_model_worse`.

**Cost.** Such a week is still stopped, but is asked for other test rows.

**Found by:** a tester of the promises.
