# line-limit-follows-smallest-node

**How it showed.** A file with a line of 3 MB trained on two nodes of 1 GiB, and was bad input once a node of 64 MiB had
joined.

**The cause.** The limit on a line was a share of the smallest node's memory, because a line's memory was not asked for.

**The fix.** It is asked for now, so a cluster has the same limit as `train`, 256 MiB. A node that is short of memory
leaves the piece to a larger one, or the job is refused with what the whole line needs. The old limit also stopped a
quote that is never closed. So a reader that runs out of memory inside quotes now reads on without keeping anything, and
reports bad input if the quote does not close.

**The tests.** `an_upload_on_small_nodes_is_parsed_by_a_large_one_and_so_is_a_long_line`, in
`crates/cli/tests/retrain/least_capacity.rs`, and `a_quote_that_is_never_closed_is_not_taken_for_a_lack_of_memory`, in
`crates/data/tests/memory.rs`.

**The cost.** `Parse` has lost the field `longest_line_bytes`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
