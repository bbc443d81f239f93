# A link at a work folder's name had its target erased

**How it showed.** With `.model.resume` or `.model.partial` made a link, `train` and `export` emptied the linked folder.

**Cause.** The folder was opened through the link, and then everything in it was removed.

**Fix.** `guard::WorkFolder` opens the folder without following links, avoids another user's, and works through its
descriptor. It removes only its own subfolder. An output's own name is followed only if the link is the user's, root's
or the folder's owner's.

**Test.** `only_its_own_files_are_removed_from_a_work_folder`, `a_link_that_is_planted_during_the_work_is_not_followed`
and `another_users_link_folder_or_file_is_not_trusted`.

**Cost.** A checkpoint cannot be moved to another disk with a link, and one user cannot resume another's job. Without
`/proc`, a link that is planted during the run is not guarded against.

At first another user's work folder or link was always refused, so one killed job blocked a whole team. The folder now
gets the user's number in its name, and links are followed within a group's shared folder.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
