# Missing vectors took nodes past their memory

**How it showed.** With a vector of 1,024 numbers in 2% of 500,000 rows, admitted jobs failed with `out of memory` on nodes of 192 MiB and 7 threads.

**Found by:** a tester of the core.

**The cause.** A node chose how many example blocks to index at once by their stored size. The indexed form has a whole vector for every row, and was 25 times as large.

**The fix.** Loading and preloading go by the layout's size of an indexed block, if that is larger.

**The test.** The script of this name.

**The cost.** Such data loads on fewer threads where memory is tight.
