# An unmount made an audit call a model damaged

**How it showed.** The volume went away during an audit, which ended with status 4 and advised training again.

**Cause.** A missing file was damage, unless another model was found in its place.

**Fix.** If the folder itself no longer opens, the error is that it went away. If it is back already, the file is opened once
more.

**Test.** `tests/bugs/cases/unmount-makes-an-audit-call-a-model-damaged.py`.

**It came back once,** in a run of the whole suite: the volume went between the look at the folder and the reading of its list of checksums.
A failed opening now looks at the folder again. `a_folder_that_goes_away_as_it_is_opened_is_not_called_damaged` holds the reader up at that point.

**Cost.** None is known.

**Found by:** the fault checker, in its profiles with an archive.
