# Answers to clients took slow links from the jobs, and from each other

**Found by:** a tester of the fix for [`wait` on a slow link](wait-never-ends-on-a-slow-link.md).

**How it showed.** In two ways.

- On three nodes with links of 1 Mbit/s, 15 waits for a finished job of 3,000 epochs had not ended after 80 s. Ten were
  reported to hang too, but ended within 29 s in our trials.
- On two nodes with links of 3 Mbit/s, twenty loops of `status` made another job's epochs take 2.0 s, and not 0.16 s.

**Cause.** A link is shared by connections, and a node sent to any number of clients at once. So a job got only one part in
twenty. And once no answer moved 16 KiB within a call's timeout, all were given up and asked for again. An answer that
another node passed on was also given up, because the client saw nothing of it until that node had it all.

**Fix.** An answer of over 4 KiB is sent in turns, of which each user has one at a time, and two users one at once
(`Connection::reply_in_turns` and `Intake::await_link`).

- The caller confirms each part. Otherwise the system's buffers would take the bytes and send them after the turn.
- Between turns the caller is told to wait, so nothing times out. A turn ends after 0.2 s, even if the caller is silent.
- The node says that the answer is coming, and a node in between passes that on. The client then asks nobody else.
- Short answers take turns too, if they only look at the cluster and their user keeps asking more than five times a second.
  Such a turn begins with a pause of two round trips, up to 0.1 s, which allows for the connection's handshake.
- Requests for a job's status have places of their own, or a user's submission would wait behind that user's loops.

The 15 waits then ended within 51 s. The polled job's epochs took 0.21 to 0.27 s, measured before the pause was added,
which long answers do not have.

**Failed attempts.** These are a job's epochs at 1 Mbit/s, beside loops of `status` for a job with a short history. Without the
loops, it made 21 or 22 in 10 s.

| | 20 loops | 60 loops |
|---|---|---|
| Before | 10 in 20 s | 4 in 20 s |
| Turns for short answers, without the pause | 16 in 20 s | 4 in 21 s |
| With the pause | 33 in 21 s | 31 in 22 s |

Turns for long answers alone left such a job four times as slow, with 60 loops at 3 Mbit/s. We did not share `--link-rate`
between users, because that would do nothing for a link that is really slow.

**Tests.** `many_waits_get_a_long_history_whichever_link_is_slow` and `loops_of_status_leave_a_job_its_share_of_slow_links`,
for which the simulator can now limit a node's link. The second replaces `test_polling_slows_jobs_on_slow_links`. It has the
same rate and the same bound, and does not depend on the machine's load.
It times a whole job, roughly and on one seed, so `twenty_loops_of_status_do_not_double_the_time_of_an_epoch` times the epochs alone.
With 100 loops the margin is thin. The epochs took 1.2 to 1.9 times as long on 29 of 30 seeds, and 2.6 times on one.
`slow_and_silent_clients_do_not_hold_up_another_long_reply` checks the turns themselves.

**Cost.** The protocol has two more kinds of reply. An answer that takes turns needs a round trip to begin, and one for each
part of 4 to 64 KiB. One that is passed on crosses the two links one after the other. A user who polls gets fewer answers:
the twenty loops above got 464, and not 2,293. Once a node has said that an answer is coming, the client waits for it even past
its time limit, unless that node falls silent for 2 s.

**Later.** The turns caused [three new bugs](answers-in-turns-pile-up.md).

**Left: `burst-of-status-delays-an-epoch`.** With 100 loops, 20 epochs took over twice as long on 2 of 900 seeds. In both, the first
of those epochs took a second. The loops' start holds the job up on every seed, but the measurement usually began after that epoch.

| Loops that start at once, on two seeds | 5 | 20 | 50 | 100 | 200 |
|---|---|---|---|---|---|
| The slower of the next two epochs, where 0.1 s is usual | 0.13 s | 0.23 to 0.25 s | 0.63 to 0.64 s | 1.6 to 1.7 s | 2.2 to 2.4 s |

Each new connection takes 3 KB of the node's link for its TLS handshake, which has no turn. A client that has had no answer after 0.4 s
also connects to a second node. To pace the handshakes would make connecting slower on every link, since a node does not know its link's
rate, and we did not try it. The job also has some slower epochs at that point without any loops, which made the margin look thinner.

We tried the pause of the short answers for a polling user's long ones too. All 900 seeds then stayed under twice the time, the worst
at 1.95. But that first epoch still took a second, and the loops got about half as many answers, so we dropped it.

Over 100 epochs, the start included, 100 loops made the job take 1.24 to 1.50 times as long on 30 seeds.
`a_hundred_loops_of_status_do_not_double_the_time_of_a_job` checks that, and `a_burst_of_status_does_not_double_the_time_of_an_epoch`
is expected to fail.

Pacing was weighed again, and not built. The figures above allow about five handshakes at once. But an upload opens dozens of connections, and at
a round trip of 0.1 s a fixed limit that low would hold some past the client's timeout of 2 s. So the limit must follow the handshakes' own delay,
and the simulator's network and `transport/src/arrivals.rs` must share it.

**Pacing, tried in the simulator alone** ([handshake-pacing.diff](handshake-pacing.diff)). Each node made clients wait for their handshakes. The
ratio is the slower of the two epochs over a usual one, on the test's 20 seeds, and must stay under 2. Without loops it was 0.90 to 1.33.

| Rule | Ratio | Seeds that fail |
|---|---|---|
| None | 13.4 to 17.4 | 20 |
| No rule, but no handshake takes any bytes | 0.82 to 1.43 | 0 |
| No rule, but the clients' handshakes take no bytes | 3.5 to 5.1 | 20 |
| Five at once | 8.2 to 10.2 | 20 |
| One at once | 4.5 to 6.7 | 20 |
| One at once, and then a pause of twice its time | 1.57 to 2.18 | 3 |
| A: a pause of four times its time | 1.27 to 1.79 | 0 |
| One every 20 ms | 2.9 to 3.4 | 20 |
| One every 35 ms | 1.45 to 2.10 | 4 |
| B: one every 50 ms | 1.32 to 1.83 | 0 |
| C: like A, but the round trip is not counted | 1.19 to 1.91 | 0 |

So handshakes are the whole cause, but two of our guesses were wrong. Five at once is far too many. And it is not only the clients':
the nodes' own handshakes make the epoch four times as long, presumably as they open connections to pass the requests on.

With the newest caller first, as in `arrivals.rs`, A and B still passed, and C failed one seed at 2.03. Then we timed what the three cost where
links are **fast**. These are the times until the last of many commands that start at once has its answer, from two nodes, on five seeds:

| Rule | 100 commands | 400 commands | 30 commands, with a round trip of about 0.1 s |
|---|---|---|---|
| None | 0.18 to 0.24 s | 1.0 to 1.2 s | 0.37 to 0.71 s |
| A | 0.36 to 0.43 s | 1.5 to 1.6 s | 4.7 to 8.4 s |
| B | 2.6 to 3.0 s | 10.7 to 11.0 s | 1.1 to 2.0 s |
| C, if a client takes 1 ms for its part | 0.29 to 0.32 s | 1.2 s | 0.44 to 0.49 s |
| C, if a busy client takes 20 ms | 5.2 to 6.0 s | 26 failed on the one seed that we ran to its end | 1.9 to 2.1 s |

With the oldest caller first it was worse: under A, 18 to 20 of the 30 distant commands failed, and under B, 320 of the 400.

None was kept. A takes distance for a slow link, and C takes a busy client for one, even though it was told the exact round trip. B fits
only this test's rate, and slows every link. Each would trade one late epoch for commands that pass their call's timeout of 2 s.

What is left to try is C with the link's own delay: the time until the caller's kernel has acknowledged the node's part, less the least round trip.
That needs the kernel's figures for each socket, and a test on real shaped links, since the simulator has no acknowledgements. Passing requests on over
a few shared connections would remove the nodes' own handshakes, but not the clients'.
