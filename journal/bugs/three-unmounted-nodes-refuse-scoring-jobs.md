# Three unmounted nodes refused scoring jobs

**How it showed.** With three of eight nodes unmounted, about one job in 20 was refused.

**Cause.** Any three nodes that failed to make the folder were believed.

**Fix.** It takes most nodes, or twelve.

**Test.** `a_job_is_refused_only_on_the_word_of_most_nodes`. The tester's script takes over a minute and can miss.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
