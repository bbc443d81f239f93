# a-few-sentinels-switch-off-a-matrixs-whitening

**How it showed.** Sixteen sensors shared a level. With −999 in 300 of their 288,000 cells, top-1 on clean rows fell from 89.7 to 40.6.

**Found by:** a tester.

**The cause.** The sentinels reached four measurements: whether the columns are collinear, whether the rows are too uneven to be whitened, each column's spread, and
the whitening itself.

**The fix.** The first and the last leave out rows with outliers. A row's length is judged by its median cell, and a collinear column's spread is bounded by its median distance.
Top-1 is now 88.9, with 300 sentinels or with 1,000.

**What failed.** Mending only the first gave 42.7. Whitening however uneven the rows are took rows with log-normal factors of spread 2 from a top-1 of 38.4 to 71.5, but
from a log-loss of 2.6 to 4.9.

**The test.** The script of this name.

**The cost.** A collinear matrix with outliers fits its whitening twice. Five of KEEL's matrices gave the same figures as before.
