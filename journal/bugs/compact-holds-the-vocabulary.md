# compact-holds-the-vocabulary

**How it showed.** `compact` took 752 MiB for a model whose terms' names take 129 MiB.

**Cause.** It opened the model as for scoring, copied the catalogue twice to compress it on every core, and then opened the
new file, which expanded the catalogue again.

**Fix.** `compact` reads a `CompactSource`, which need not have the names in memory. They pass from the folder in small
pieces, or from a cluster a page at a time, and are compressed four frames at a time straight into the file. They are still
checked against the fingerprint. The same model now takes 112 MiB. The file's bytes are the same as before, which was
compared for nine models, of all three formats.

That test later failed on a busy machine, where 15 runs took 171 to 352 MiB. Each frame had a new compressor, on whichever
thread was free, and each thread's heap retained one. Four compressors are now reused. Eight runs took 68 or 69 MiB, and wrote
the same bytes.

**Test.** `test_compact_does_not_hold_the_vocabulary`.

**Cost.** A folder's catalogue is read three times, and at most four threads compress it. A catalogue of version 1 or 2 is
still read whole, because it has to be converted.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
