# `audit` ignored a parent that had been written again

**How it showed.** A deleted parent's archived folder lost its weights. The nodes wrote a whole copy to `@parents`, but the child's audit
still failed.

**Cause.** `Archive::find` returned the first folder with the fingerprint, or its error.

**Fix.** It looks at all of them, and takes a whole one if there are several.

**Test.** The case of this name in `tests/bugs`.

**Cost.** If there are several copies, those before the last may be read once more.

**Found by:** a tester.
