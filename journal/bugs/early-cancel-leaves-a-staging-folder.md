# An early cancel left a staging folder

**How it showed.** One node was still making the folder when another found nothing to remove.

**Cause.** Stopping a step does not end a call that it has begun, and only its own node can know when that has ended.

**Fix.** Every node clears the folder, each once its own steps for the job have ended. See [the folder of a scoring
job](../answer-folders.md).

**Test.** `tests/bugs/cases/early-cancel-leaves-a-staging-folder.py`.

**Cost.** One small step on every node for each job that fails or is cancelled.

**Found by:** a tester.
