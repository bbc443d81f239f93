# upload-on-small-nodes-never-parsed

**How it showed.** On one node of 1 GiB and four of 64 MiB, uploaded files with long texts stayed `loading` for ever.

**The cause.** An upload was parsed only by a node that stored it. Once a step had run out of memory, all the job's steps
asked for more than those nodes had, so none was ever picked.

**The fix.** If every node that has the upload is too small, any large enough node parses it, and first copies it to its
own disk. A file of `--local-parts` cannot move. Its step gets no more memory than its machine has, whatever other
pieces have needed, and the job is refused if that very piece needs more.

**The tests.** `an_upload_on_small_nodes_is_parsed_by_a_large_one_and_so_is_a_long_line` and
`local_parts_are_refused_only_if_their_own_machine_is_too_small_for_them`, in
`crates/cli/tests/retrain/least_capacity.rs`.

**The cost.** `Parse` has a new field. The extra copy takes disk that admission has not reserved. After one long row, all
of the job's later uploads go to the large nodes.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
