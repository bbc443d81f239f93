# A moved archive gave a name to an older model

**How it showed.** The third cluster on an archive moved it to an empty one. The next cluster's `weekly` was week 2 and not week 3, with status 0.

**Found by:** a tester of the operator's tools.

**The cause.** The moving cluster wrote notes as the new archive's first cluster, before it took the former list of clusters. Those notes then outranked the copied ones.

**The fix.** A reader counts such a note by the archive's present list. Holding back the notes until the list is taken lost, because a former archive that is away would then stop all archiving.

**The test.** `notes_that_came_before_the_former_archives_list_are_counted_by_that_list`.

**The cost.** None.
