# A replaced output lost its permissions

**How it showed.** A private model, compact file or file of answers became readable by everyone when it was written
again.

**Cause.** Each output is a new file or folder, which had the default permissions.

**Fix.** `guard::copy_access` gives it the old one's mode, access control list, group and owner. A model is written
inside a private folder, and each of its files gets the old one's access before it is moved out. If the group cannot be
kept, the new group gets only what everyone does.

**Test.** `an_output_keeps_the_permissions_of_the_one_that_it_replaces`.

**Cost.** A few system calls for each file.

At first a stranger could plant a file in a shared folder, and so choose the output's owner and mode. Such a file can
now only take permissions away, which `another_users_link_folder_or_file_is_not_trusted` checks.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
