# old-key-is-refused-for-a-label-map

**How it showed.** A keyed warm start of 0.5.0, whose parent had a label map, was refused when the same command was repeated after the upgrade.

**Found by:** a tester.

**The cause.** Since 0.6.0 the recorded options include the parent's map. The old job had recorded only its own.

**The fix.** A job of an earlier recipe than 8 is compared by the map that the command gives.

**The test.** `a_warm_start_of_recipe_7_is_compared_by_its_own_label_map`.

**The cost.** None.
