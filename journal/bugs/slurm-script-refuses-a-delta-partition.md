# The Slurm script refused a Delta table's partition

**How it showed.** `retrain.sbatch ARCHIVE listings/week=1` failed, though `train` reads that folder.

**Cause.** The data was the nodes' only data root, and the table's log is above it.

**Fix.** The root is the folder above any partitions that end the address. That goes by names, so it also works in a bucket.

**Test.** The case of this name in `tests/bugs`.

**Cost.** The allocation's nodes may read the table's other partitions. Only the script has their credentials.

**Found by:** a tester.
