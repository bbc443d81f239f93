# `cluster forget` gives up normalizers that cannot be computed again

**How it showed.** From the code: a node with the last copy of an upgraded job's normalizers could be forgotten without `--force`.

**Cause.** `irreplaceable_object` went through a job's parts, and normalizers are not among them. Only a replay makes them again, and a job that
has failed or is of another recipe is never replayed.

**Fix.** They are at stake whenever the job could not be replayed.

**Test.** `a_node_is_not_forgotten_with_the_last_normalizers_of_an_earlier_recipe`.

**Cost.** Such a node needs `--force`.

**Found by:** a tester.
