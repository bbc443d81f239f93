# A name passed to another cluster's model

**How it showed.** With two clusters on one archive, production's expired `weekly` became the trial cluster's.

**Cause.** A folder's name has its user but not its cluster, and every cluster's first user is `admin`.

**Fix.** `NameHistory` ranks jobs and archived models together. See [the design](../names.md). A model's note names its cluster.

**Test.** `test_only_its_owner_changes_what_a_name_means`, and the unit tests of `name_history`.

**Cost.** A new cluster refuses a name that two earlier ones archived side by side. Each new leader starts one small process to
check the archive's list of clusters.

**Found by:** a tester.
