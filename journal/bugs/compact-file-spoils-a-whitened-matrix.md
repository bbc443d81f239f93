# compact-file-spoils-a-whitened-matrix

**How it showed.** Curves in a plain matrix had a top-1 of 85.0 from the folder, and 76.7 from its compact file.

**Found by:** a tester.

**The cause.** The weights of correlated columns must cancel closely. Only [a vector column's](compact-file-spoils-correlated-vectors.md) kept 16 bits.

**The fix.** So do those of any matrix whose rows have half of its columns, however it was trained.

**The test.** The script of this name.

**The cost.** Such a file has two bytes for each weight, is not pruned, and scores every class exactly.
