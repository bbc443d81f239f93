# long-list-of-exclusions-is-refused-on-a-cluster

**How it showed.** `--exclude` with every second one of 140,000 classes worked on one machine, and was refused with `--shared`.

**Found by:** a tester of the clients.

**The cause.** As the error says, a scoring job may have only 131,072 runs of classes.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail every time.
