# A model with a cut list of checksums passed for a whole one

**How it showed.** An archived model lost its last files, and their lines in `checksums.b3`. `delete` succeeded, and no weights were left
anywhere.

**Cause.** The check read only the files that the list named.

**Fix.** `Folder::check_whole` requires every file that follows from the manifest and the catalogue. `verify`, on which the copying of a
folder relies, requires the weights.

**Test.** The case of this name in `tests/bugs`, and `test_a_model_is_written_again_whatever_is_left_of_it` in
`python/tests/test_archive.py`.

**Cost.** None: nothing more is read.

**Found by:** a tester.
