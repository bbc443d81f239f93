# An abort was blamed on the wrong job

**How it showed.** A leader ran out of memory for garbage, and said that a job which had ended had crashed it. A third
such crash would have halted that job (limit CV9).

**Cause.** There were two. The leader works for each job in turn and takes no permits, so any allocation of over 4 MiB in
a job's turn put that job over its permits. And small allocations were not traced, so all the heap that nothing explained
was charged to the job whose thread was refused.

**Fix.** Each allocation on the heap ends with two bytes that name its job, so it is taken off that job's count by
whichever thread frees it. Of those under 4 KiB one in 16 is counted, for 16 times its size, so that threads seldom
contend. What the leader or the list of copies allocates for a job has an account of its own, which is compared with the
memory for all metadata. A job that really takes too much, in pieces of any size, is still named.

**Test.** `a_refusal_is_blamed_on_the_job_that_took_the_memory_in_small_pieces_or_on_none`, in
`crates/base/tests/allocator.rs`, exhausts a real limit in each of those ways.

**Cost.** Two bytes and a few instructions for each small allocation, in every command. The time was not measured.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
