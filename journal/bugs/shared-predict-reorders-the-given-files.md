# A scoring job answered its files in the order of their names

**How it showed.** `predict jan.csv feb.csv mar.csv --shared` answered February first, so 940 of 1,500 answers lined up with
other rows.

**Cause.** The nodes had only training's listing, which sorts all the paths together.

**Fix.** `ListingRules` travels with the step, and one machine and the nodes call the same function with it. For
`--local-parts` the leader orders the machines' files by the path that they are under.

**Tests.** `test_answers_keep_the_order_of_the_paths_on_whichever_machines_those_are` in
`tests/known_issues/test_fixed_input.py`.

**Cost.** A field in a message. A scoring job of several unsorted paths that is under way during the upgrade fails, and must
be run again.

**Found by:** a tester.
