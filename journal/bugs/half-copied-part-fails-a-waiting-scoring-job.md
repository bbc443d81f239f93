# A half-copied part fails a scoring job that waits for it

**How it showed.** A lost machine's part was being copied to another machine, and the job failed: "the files changed while they were being read".

**Cause.** The job [searches the other machines](scoring-job-ignores-a-replaced-machine.md) all the time, and a copy that differs from the
listing fails it. It takes a copy that is still growing for a stale one.

**It is still open.** No fix has been tried. The job could pass over such a copy, and say what it waits for.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a run of all the earlier reproductions.
