# `--data-of` added a label map to a warm start

**How it showed.** A warm start took the stored data's map, which its parent lacked, and a class vanished in silence.

**Cause.** An empty map counted as not given, though in a warm start it is the parent's choice.

**Fix.** A warm start's map must be the stored one, even if it is empty. `--missing-label` had the same mistake.

**Test.** `test_a_warm_start_takes_no_map_from_stored_data_unasked`.

**Cost.** Such a job must name the map.

**Found by:** a tester.
