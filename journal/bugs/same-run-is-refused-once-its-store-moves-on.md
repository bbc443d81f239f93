# same-run-is-refused-once-its-store-moves-on

**How it showed.** With `--earlier-label-map STORE`, a promotion or a rename shut the same command out of its run.

**Found by:** a tester of `run`.

**The cause.** Each command resolved the store again, and the outcome was compared.

**The fix.** A store counts by its address. What the first machine took from it is pinned, and later machines use that.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None. A later machine makes one request for each such store, where it used to read the whole log.
