# Correcting a map served an older week

**How it showed.** Correcting week 2's map replaced week 3's model, and top-1 fell from 97.0% to 73.2%.

**Cause.** `retrain` served any week, and judged it on that week's rows.

**Fix.** It notes which weeks it has served. For an earlier one it keeps the map, and ends with status 5.

**Test.** The case of this name in `tests/bugs`.

**Cost.** An earlier week cannot be labelled again by the script.

**Found by:** a tester.
