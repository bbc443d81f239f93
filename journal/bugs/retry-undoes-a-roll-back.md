# A retry undid a roll-back

**How it showed.** After `mv previous.rmx listings.rmx`, a repeat of the week served the rejected model again.

**Cause.** The `mv` destroyed the only trace of that model.

**Fix.** The script lists each model that it serves in `served.log`, and stops with status 5 for one that is listed and is no
longer in use. So the way back is still a plain `mv`.

**Test.** `test_a_year_of_drawn_weeks_serves_by_plain_accuracy`.

**Cost.** To serve such a model again, remove its line.

**Found by:** a tester.
