# columns-that-follow-the-class-flatten-every-answer

**How it showed.** With three numbers that were fixed within a class, answers were 100% right at a stated 12%.

**Found by:** a tester of the learner.

**The cause.** Each class was taken for one group of variants, so whole classes were held out, and the temperature was fitted on them.

**The fix.** Numbers no longer make rows variants. Six categories did the same, so a class that has lost most of its rows now counts in no fit: see [the
journal](../rows-that-stand-for-a-query.md).

**The test.** `test_columns_that_are_fixed_within_a_class_give_sure_answers`.

**The cost.** None was measured.
