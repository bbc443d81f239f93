# A drill on a restored copy took a name from the real cluster

**How it showed.** A backup was restored beside its cluster, and trained one `weekly`. The real cluster trained two more. A new cluster's `weekly` was the drill's, with status 0.

**Found by:** a tester of the operator's tools.

**The cause.** The two have one identity, and the later era always won.

**The fix.** If an earlier era has archived the name later than the era that would win, the name is refused as it is for two clusters. The times never choose a model, so a wrong clock can only cause a refusal.

**The test.** `a_drill_on_a_restored_copy_does_not_take_the_name_from_the_originals_later_model`.

**The cost.** Such a name needs its address. If the drill's model is the latest of all, nothing tells it from a real restore, and it still wins.
