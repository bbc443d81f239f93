# moderate-move-spoils-a-warm-start

**How it showed.** A strong column was 100 ± 10 in the parent's rows, and the user centred it in the child's. With 50 classes, the
child's log-loss was 3.55, against 2.19 without a parent. A larger move did no harm. It is now 2.18.

**Found by:** a tester of recent fixes. Commit e5a49b2c had the bug too.

**The cause.** [The guard](changed-column-wrecks-a-warm-start.md) left a column out only if it had moved by 16 times its size.
Below that, the inherited intercepts were wrong by the weights times the move, which ten epochs did not undo.

**The fix.** `MOST_SHIFT` is 4. A move of 3 times the spread gives a log-loss of 2.23.

**The test.** `test_a_column_may_move_by_some_times_its_spread_before_a_warm_start` in `tests/known_issues/test_sentinels.py`.

**The cost.** A column that has truly drifted so far, with the same weights, is learnt afresh too. In 12 such cases, with children
of 40 to 5,000 rows, the worst changes were a log-loss from 4.44 to 4.58, and a top-1 from 23.8 to 23.2. Of 257 of
[the random cases](narrow-week-spoils-a-small-column.md), 7 got another fingerprint. One was better, and none was worse.
