# An archive above the former one got no models

**How it showed.** After the archive was changed from `models/trial` to `models`, no earlier model was written there. `wait`
succeeded, and the jobs expired.

**Cause.** A model counted as archived if its address merely began with the archive's.

**Fix.** It must be exactly two folders down, and the recorded mark must be the present one. Before any removal it is also opened
at its address in the present archive. See [fresh-proof.md](../fresh-proof.md).

**Test.** `test_an_archive_in_a_folder_above_the_former_one_gets_its_models` in `python/tests/test_archive.py`.

**Cost.** None of its own.

**Found by:** a tester.
