# A model went between being found and being opened

**How it showed.** `submit --warm-start NAME` ended with `there is no job 26`, though the archive had that model. And `predict NAME` ended with status 2
and `there is no such model` while the archive was unmounted, where the manual says 1.

**Cause.** Nothing kept the parent between finding it and submitting, which is long if the rows come from a pipe. A folder that had been found in the
archive was then opened as if the user had named its path.

**Fix.** `submit` keeps a finished parent open, and looks for it again if it has just gone. A folder in the archive is known as such when it is opened.

**Test.** The case of this name, which fails without the fix. The wrong status has only the history checker's profile `expiry`, which showed it seven times on seed 9301.

**Cost.** A warm start makes two more requests. Python's `submit` does not keep the parent open.

**Found by:** the history checker.
