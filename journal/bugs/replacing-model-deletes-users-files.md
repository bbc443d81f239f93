# Replacing a model deleted files in its subfolders

**How it showed.** `model/weights/class-weights.csv` was gone after `train --out model`.

**Cause.** Only the names at the top of the folder were checked.

**Fix.** `check_replaceable` also reads `weights/` and `normalizers/`, and accepts only the names that some format uses,
and no further folder. It does not read the checksums, so a damaged model can still be replaced.

**Test.** `other_files_are_never_replaced`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
