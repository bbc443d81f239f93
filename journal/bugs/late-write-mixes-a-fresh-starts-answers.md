# A late write mixes the answers of a scoring job that has begun again

**How it showed.** A delayed write of the first pass replaced a part of the second.

**Cause.** Both passes used the same names.

**Fix.** [Each has its own](fresh-start-reuses-answers-it-could-not-remove.md).

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
