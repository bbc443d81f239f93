# A swapped link made a node read any file

**How it showed.** A user who could write under a data root got the lines of `node.key` back as bad rows. With no race
at all, a link to a private folder made the error name a file in it.

**Cause.** The node checked a name and then opened that name again. The listing walked and read before it checked.

**Fix.** `DataRoots::check` resolves the path, and then goes down it one name at a time with `O_PATH` and `O_NOFOLLOW`.
It returns the descriptor as a path under `/proc/self/fd`, which is all that the `data` crate opens. The listing does
that for every folder and file, and a piece opens its file once. A link that leads nowhere gets the same refusal as one
that leads out. Reading the link under `/proc` back after an ordinary `open` was rejected, because a user's mount
namespace can make it name any path.

**Test.** `a_link_that_is_swapped_in_after_the_check_is_not_followed` and
`a_listing_does_not_look_into_a_folder_outside_the_roots`.

**Cost.** Two more system calls for each name in a path. A node needs `/proc`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
