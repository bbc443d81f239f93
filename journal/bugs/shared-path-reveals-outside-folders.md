# A shared path showed whether a folder outside the roots exists

**How it showed.** `ROOT/link/../DIR/../ROOT/file` was read if `DIR` existed, and refused if not.

**Cause.** The kernel resolved the whole path, and only its end was checked.

**Fix.** `DataRoots::resolve` follows the path itself, by descriptors, and refuses `..` once it has entered a folder that is
neither under a root nor above one. That covers links' targets too. Links outside the roots are still followed, except other
processes' under `/proc`, because `/data` is often a link to a root. Such a link shows only that it is another name for a root.

At first that refused `submit ../data --shared` from a folder outside the roots. The client now removes `folder/..` itself.

**Test.** `nothing_outside_the_roots_can_be_named` and `a_shared_path_may_climb_out_of_the_working_folder`.

**Cost.** A path that makes such a detour through a link must be written without it.

**More tests.** `a_path_does_not_show_where_another_process_is_working`.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
