# unsynced-model-counts-as-archived

**How it showed.** The archive's writer was killed between its rename and its sync. The next writer found the model in the page cache, `wait` succeeded, and a power cut erased the model.

**Found by:** a tester.

**The cause.** A writer that found the model whole synced nothing.

**The fix.** Whoever vouches for an archived model syncs the folders that lead to it. Its files were synced before the rename.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Two syncs of folders for each look at an archived model.
