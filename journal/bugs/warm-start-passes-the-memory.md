# A warm start passed `--memory` before it was refused

**How it showed.** With a parent of 648,113 terms, `train --warm-start` peaked at 47.6 MiB with `--memory 32MiB`, and at
84.5 with 80.

**Cause.** The parent's catalogue was opened with no look at the budget, and was held while ingest took all of it. Matching
the features, and reading one of the parent's blocks on each thread, were not counted either.

**Fix.** The memory to open the parent follows from its manifest and the size of its catalogue, and is checked first. The
parent is closed during ingest, so ingest has as much as before. Opening it again and matching it are checked, and only as
many blocks are read at once as fit. The two peaks are now 14.8 and 76.3 MiB, and the job still finishes on 122 MiB.
`tune` and `audit` open a parent in the same way.

**Test.** `a_parent_with_many_words_is_opened_within_the_memory_or_refused`. Its first case took 54.8 MiB of 32 before.

**Cost.** The parent's catalogue is read twice.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
