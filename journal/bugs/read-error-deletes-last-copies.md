# A passing read error deleted the last copies

**How it showed.** Reads failed with EIO on every node during one `predict`. No file had changed, but both copies of the
job's catalogue were deleted, and the model never answered again.

**Cause.** The disk and the store turned every read error into `Damaged`, and the store deleted a damaged copy at once.

**Fix.** A node no longer deletes a saved copy by itself, whatever went wrong. It sets the copy aside, tells the leader,
and tries it again with a growing pause (`worker/src/store/health.rs`). The leader stops counting the copy, has another
made, and removes it once enough others are verified or no job wants it. An object with a copy that is only unreadable is
not gone for good. Copies with the wrong bytes are kept too, because a disk can give wrong bytes for a while. Only after
ten failure timeouts can such a copy give way to its replacement on a full disk, and then only if
another copy has been verified.

The first version had three holes. It removed a damaged copy from a full disk at once, even the last one. It let a few
seconds of wrong bytes fail a running job. And it forgot at a restart which copies were set aside, so a damaged one counted
again. An empty file now marks each.

Two neighbours were fixed with it. Listing the folder skipped a file whose size could not be read, so its part of a pack
would have been punched out as garbage. And a removal that failed was never tried again.

**Tests.** `read_errors.rs` in the simulator's regressions, and
`a_copy_that_fails_in_any_way_keeps_its_file_and_is_served_again_once_it_reads_well`. The simulator now fails single
reads, some copies, one disk and all disks. With the deletion put back, 486 of its first 2,000 seeds fail. Its check for
leftover copies now allows the damaged copies of a needed object that has no good one.

**Cost.** Two new reports in the protocol. A bad copy takes disk until it is replaced. A job whose only copy stays
unreadable waits, where it used to fail. A node does not start if it cannot get the size of one of its files.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
