# A file that was replaced gave a model of both versions

**How it showed.** A rename during `train` gave a model with classes that no version of the file had together.

**Cause.** A part was only a name and a size, and each piece opened the name again, several times.

**Fix.** The listing takes a `FileVersion`: the time, the inode, and a hash of the size and four windows, or S3's ETag.
A piece opens its file once, and compares the version then and at its end. Uploads and the second reading use the same
pieces.

Two kinds of valid work needed care. A node may have its own copy with another time, so it accepts a file with the same
sample whose `ctime` is before the listing. And a piece that is parsed again has no version, because the leader compares
its chunks, so a file with the same bytes and a new time still serves.

The first version took an older file with the same size and sample for such a copy, when a link or a folder was switched
to it. The times of the links and folders on the path are now looked at too. Only hashing whole files in the listing
would prove that two machines' copies are the same, and one node would then read all the data.

**Test.** `a_file_that_changes_after_it_was_listed_is_refused`,
`a_node_may_have_its_own_copy_of_a_file_but_not_a_newer_one`,
`only_the_first_parsing_of_a_piece_demands_the_version_that_was_listed`, and `objects_give_the_same_data_as_files`.

**Cost.** Each piece reads 32 KiB more. A file that is appended to or touched during its first reading now fails the
command. `Part` and `Piece` changed in the protocol and the records.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
