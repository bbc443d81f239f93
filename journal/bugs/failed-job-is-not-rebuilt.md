# Nothing was rebuilt for a failed job

**How it showed.** A job failed after its first epoch, and lost both copies of a class block. It no longer answered, though its data was whole.

**Cause.** Any failure ended all work for a job.

**Fix.** A failed job with a committed epoch is treated as a cancelled one is. Only one whose work keeps crashing nodes is left alone.

**Test.** The case of this name.

**Cost.** Such a job shares in the working space that is reserved for ended jobs' rebuilds.

**Found by:** a review of the manual, which admitted it.
