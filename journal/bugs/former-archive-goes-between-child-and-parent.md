# The former archive went between a child's move and its parent's

**How it showed.** The former archive showed nothing once a warm start had been copied. The job got its new address without its parent,
and could not be audited.

**Cause.** A child in the new archive, with nothing at its former address, is also what an archive that was moved by hand gives. A missing
parent is then forgiven.

**Fix.** The parent is copied before its child, so that the nodes do not make that state themselves.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A move checks the parent once more. A folder gets it in `@parents` even if its own job has already moved it.

**Found by:** reading the code, for other places that take an archive that is away to have gone.
