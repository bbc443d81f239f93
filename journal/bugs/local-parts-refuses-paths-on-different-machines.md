# Local parts could not be under a different path on each machine

**How it showed.** `submit eu us --local-parts 4` found no files, with each folder on its own machine.

**Cause.** A listing failed as a whole if one of its paths was missing.

**Fix.** For local parts a path may have no files on a node. The count of the parts still shows any that are missing.

**Tests.** `test_answers_keep_the_order_of_the_paths_on_whichever_machines_those_are` in
`tests/known_issues/test_fixed_input.py`.

**Cost.** None.

**Found by:** a tester.
