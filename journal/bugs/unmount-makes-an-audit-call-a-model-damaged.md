# An unmount made an audit call a model damaged

**How it showed.** The volume went away during an audit, which ended with status 4 and advised training again.

**Cause.** A missing file was damage, unless another model was found in its place.

**Fix.** If the folder itself no longer opens, the error is that it went away. If it is back already, the file is opened once
more.

**Test.** `tests/bugs/cases/unmount-makes-an-audit-call-a-model-damaged.py`.

**Cost.** None is known.

**Found by:** the fault checker, in its profiles with an archive.
