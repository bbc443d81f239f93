# An archive that was copied by hand was called complete

**How it showed.** The new archive began as a `cp -a` of the former, which was away for 3 s at the switch. `policy` stopped listing it, and removing it lost 2 of 3 models.

**Found by:** a tester of the operator's tools.

**The cause.** If the two archives had one mark and a node could not see the former, that was taken for a renamed folder with nothing left to copy. The lookup of names had the same shortcut.

**The fix.** Both shortcuts are deleted. A former archive stays listed until a node has listed it, or an admin forgets it.

**The test.** The script of this name.

**The cost.** After a folder is really renamed, the admin must run `policy --forget-archive`. Until then, a name that needs the archive gives an error that says so.
