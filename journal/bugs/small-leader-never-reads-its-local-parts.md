# A small leader never read its own local parts

**How it showed.** A `--local-parts` job on uneven nodes stayed in `loading`, and waited for nothing, while a small node led.

**Cause.** Two places said how much memory a node has for tasks. A step's grant was capped by the whole `--memory`, and then
compared with what the leader's records had left.

**Fix.** `Member::task_bytes` is the one answer for grants and picks, and `Membership::lasting_task_bytes` for refusals. Scoring
jobs on local parts had the same mistake, and are capped by their machine too. An admitted step that its machine cannot hold now
says what it waits for.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
