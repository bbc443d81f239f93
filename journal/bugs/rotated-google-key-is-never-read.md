# A rotated key of Google's was never read

**How it showed.** After the file of keys was replaced, a running `serve` stayed on a model that had been rolled back, and nodes failed every `--shared` job.

**Found by:** a tester of Google's store, on a mock.

**The cause.** A bucket's client is made again when its settings change. Those had the times of AWS's files, and only the name of Google's.

**The fix.** They have the times of all.

**The test.** The script of this name.

**The cost.** A few more `stat` calls for each address.
