# An emptied model was never archived again

**How it showed.** A clean-up removed an archived model's files and left its folders. Every attempt to write it again was refused.

**Cause.** A model replaces only a folder whose own files show that it is a model.

**Fix.** In an archive the address belongs to that one model. So the writer renames a folder that it may not replace to `FOLDER.damagedN`,
and in a bucket it removes a pointer that is not JSON.

**Test.** The case of this name in `tests/bugs`, and `test_a_model_is_written_again_whatever_is_left_of_it` in
`python/tests/test_archive.py`.

**Cost.** The renamed folder stays until somebody removes it. A bucket cannot rename, so a stranger's object under the address still blocks
the writer.

**Found by:** a tester.
