# An upgrade from 0.6.0 fails a scoring job whose files are not in the order of their names

**How it showed.** After the upgrade, `predict jan.csv feb.csv --shared` ended with status 2 and had to be run again.

**Cause.** 0.6.0 had planned the parts in the wrong order, and a job's plan could not change.

**Fix.** If the files, once sorted, give the old plan, the job removes its answers and begins again in the order given.

**Test.** `answers_that_an_earlier_release_put_in_the_order_of_the_names_are_made_again`. We also ran it once on a cluster of 0.6.0, with
and without the fix. A script that forged the old records did not work, because the leader checks their digest.

**Cost.** None. An upgrade already has every part scored again.

**Found by:** a developer.
