# A half-copied part fails a scoring job that waits for it

**How it showed.** A lost machine's part was being copied to another machine, and the job failed: "the files changed while they were being read".

**Cause.** The first guess was that the job takes a growing copy for a stale one. That was only one of three causes:

- The job [searches the other machines](scoring-job-ignores-a-replaced-machine.md) all the time, so a node had seen the half of the file. It
  then refused to hash the whole one, by a rule that is meant for `--shared` files, whose sizes and hashes come from two steps. This gave the error.
- A leader that listed the files during the copy found the right number of parts, and failed the job because one had changed.
- When the wait for a machine ended, the job was judged by listings from before that moment.

**Fix.** That rule no longer applies to local parts. While a machine is away, parts of other sizes or samples than the job's count as
missing. When the wait ends, the nodes list their files once more. A copy of the right size with other bytes still fails the job.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a run of all the earlier reproductions.
