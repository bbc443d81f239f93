# An upgrade ignored a pinned recipe

**How it showed.** A queued job whose file said `recipe = 8` was trained with recipe 9 after the upgrade.

**Cause.** A job's record had its recipe, but not whether the user had named it.

**Fix.** That is now recorded, and such a job fails at an upgrade. Earlier releases stored the same record with and without the
key, so their jobs cannot be told apart. The changelog says to cancel them.

**Test.** `a_waiting_job_takes_the_new_recipe_unless_it_has_named_its_own`.

**Cost.** None is known.

**Found by:** a tester.
