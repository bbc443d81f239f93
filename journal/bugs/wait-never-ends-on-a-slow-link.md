# `wait` never returned over a slow link, and many waits stalled a job

**How it showed.** Over 400 kbit/s, `wait` for a finished job of 2,000 epochs said for ever that the cluster did not answer.
And with the nodes' links at 3 Mbit/s, a job of 300 epochs with forty waits reached its 208th in two minutes, and the
cluster then stopped answering. Without the waits it was done within a minute, and with the fix in 72 s.

**Cause.** There were three.

- A request was given up at its time limit, and was hedged, even while its answer was arriving.
- Every answer to a wait had all the job's epochs, up to ten times a second.
- The leader sent all long answers to the other nodes at once. On a slow link they all timed out, and were all asked for again.

**Fix.** Once 16 KiB of an answer have come, the client drops its other tries, and lets the rest arrive for as long as it
keeps moving. Until the job has got far enough, a wait is sent only the last epoch and no other list. The leader sends at
most four long answers to other nodes at once, and two for one user.

**A failed attempt.** The first two changes alone let the job run, but the forty whole histories at its end still
brought the cluster down.

**Test.** `a_wait_is_sent_a_long_history_only_once_and_for_as_long_as_that_takes` and
`test_forty_waits_get_a_long_history_over_the_leaders_slow_link`.

**Cost.** A node that falls silent in the middle of a long answer is passed over after a call's timeout of 2 s, and not after 0.4 s.
A command can pass its time limit while a long answer arrives. The protocol is the same.

**Later.** That was not enough for longer histories, or for loops of `status`.
[Answers now take turns on the link](polling-slows-jobs-on-slow-links.md).

**Found by:** a tester of the clients and connectors.
