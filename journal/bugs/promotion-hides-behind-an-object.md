# A promotion hid behind an object

**How it showed.** `promote --first` at a compact file's address ended with 0, and the old file went on answering.

**Found by:** a tester of Google's store, on a mock.

**The cause.** As for [a scoring job](scoring-job-hides-its-answers-behind-an-object.md).

**The fix.** The same.

**The test.** The script of this name.

**The cost.** Four requests when a store is made.
