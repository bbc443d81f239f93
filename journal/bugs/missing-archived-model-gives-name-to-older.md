# missing-archived-model-gives-name-to-older

**How it showed.** The newest `weekly` had expired, and its folder was missing from the archive. The name meant the older model.

**Found by:** a tester.

**The cause.** Only folders were listed, and not the notes that had none.

**The fix.** A note without a folder is a lost model, and the name is an error, unless that job was deleted.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Whoever removes a model to take its name back must remove its notes too.
