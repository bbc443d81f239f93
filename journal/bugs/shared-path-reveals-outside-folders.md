# A shared path showed whether a folder outside the roots exists

**How it showed.** `ROOT/link/../DIR/../ROOT/file` was read if `DIR` existed, and refused if not.

**Cause.** The kernel resolved the whole path, and only its end was checked.

**Fix.** `DataRoots::resolve` follows the path itself, by descriptors, and refuses `..` once it has entered a folder that is
neither under a root nor above one. That covers links' targets too. Links outside the roots are still followed, except other
processes' under `/proc`, because `/data` is often a link to a root. Such a link shows only that it is another name for a root.

**Test.** `nothing_outside_the_roots_can_be_named`.

**Cost.** A path that makes such a detour must be written without it.
