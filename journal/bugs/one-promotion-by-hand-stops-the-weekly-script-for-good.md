# One promotion by hand stopped the weekly script for good

**How it showed.** After `promote --week week-2`, the script's `/shop/week-3` ended with 5. So did 24 of 30 weeks with day-first dates.

**Cause.** Names of any form were sorted, and one between two others was a missed week.

**Fix.** Only neighbours of one form count, which differ in one number or from a year on. A week's first entry records its place. Earlier entries keep the former rule, so their maps keep their order.

**Test.** `a_week_was_missed_only_between_two_neighbours_of_its_own_form`.

**Cost.** A missed week with a month-first date is taken for new if its neighbours are in two months.

**Found by:** a tester.
