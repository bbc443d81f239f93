# A job with long feature names was admitted, and then failed

**How it showed.** One page of the catalogue had 5,000 names of 8,000 characters. The job was admitted on nodes of
128 MiB, and failed a minute later because no node could assemble that page.

**Cause.** Admission allowed twice the mean page for assembling, and eight times for validation and warm starts.

**Fix.** Numbering the features gives a true bound on the largest page, which all three use. If the job does not fit at
that bound, it goes [on trial](uneven-rows-admitted-then-stalled.md), and is refused if the page cannot be made. Stored
data is judged by its real pages. A step that runs out of memory for several blocks or pages no longer counts against
the job, and each then gets a step of its own.

**Test.** `a_job_is_refused_if_no_node_can_assemble_its_largest_page`, in `crates/cli/tests/retrain/advice.rs`.

**Cost.** The advice goes by the bound, so it can be more than is needed.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
