# A scoring job's advised memory was refused again and again

**How it showed.** Following the advice gave 64.0, 72.7, 79.7 and 82.7 MiB, and each was refused.

**Cause.** The advice was the size at which the reader had been stopped, and a reader asks page by page.

**Fix.** [The trial](scoring-job-fails-for-memory-halfway.md) that refuses the job bounds the whole part from its pages' headers,
and advises that.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** The advice is a bound, so less may do. It is that of the first part to be refused, and another may need more.

**Found by:** a tester.
