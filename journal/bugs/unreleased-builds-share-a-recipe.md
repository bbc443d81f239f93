# unreleased-builds-share-a-recipe

**How it showed.** A job file with `recipe = 5` and `C = 1.0`, on 200,000 rows whose laps are split, gave ddc811929e81 with commit
5f82b141 and e08eaf0a0cee with a later build. `compare` said that this should never happen, and both models passed `audit`.

**Found by:** a tester of [the fix of the penalty](split-laps-strengthen-the-penalty.md).

**The cause.** The recipe is raised once for all the learner's fixes between two releases. So builds from before some of those fixes
call their rules 5 too, and a job file cannot ask for them.

**What was done.** `compare` now names another build as a possible cause, and the changelog says which jobs give other bits. That is no fix.

**Why it is open.** The fix would be a recipe 6. That would refuse every job file that pins 5, although most give the bits that they gave, and
would take back the rule of one new recipe for a release. A build that is released keeps the bits of its recipe.

**The test.** `test_unreleased_builds_share_a_recipe`, which is expected to fail.
