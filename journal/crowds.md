# A thousand nodes on one store

## The problem

On 64 machines, a `run` of 1,024 nodes from a bucket never ended. The store got 5.5 million listings, and answered again as soon as the
nodes were killed. With 256 nodes the job ended, but lost its leader twice with no fault. Four things fed each other:

1. Each node listed all the keys whenever it met an unknown peer.
2. A request that had timed out lived on in its thread, with two layers of retries, for about six minutes.
3. The leader took six seconds without a renewal for its own fault, and resigned.
4. Every node without a leader then listed the log again and again, for ever.

Only the chosen options below were built, unless a row has figures.

## Keys

| Option | Outcome |
|---|---|
| Each node reads the key of each peer | A million requests. |
| The leader signs the others' certificates | A new leader would be a new authority, and every connection would have to outlive one. |
| The leader reads each key once, and sends the hashes through its sessions | Chosen. A node still reads the key of a peer that it has not been told of, so nothing rests on the order of messages. |

A listing served all strangers at once, and reads do not. So only a caller whose greeting proves the run's secret can cause one.

## Requests

A request to a bucket is now a future, which is sent once and ends with its caller. `Requests` alone repeats it, after a random pause.
Its limit is three times the slowest recent request, and at least 5 s, and a time-out doubles it. A fixed limit is either too short for a
saturated store or too long for a lost request. The readers of data keep the library's retries, whose behaviour many tests pin down.

An answer to a client used to wait for an empty entry. With its snapshot and its removal that was four requests, and it is now one listing.

## When the leader resigns

Followers in session never look at the lease, so only the leader can end a term in which it is cut off from the state.

| Option | Outcome |
|---|---|
| Wait two minutes before resigning | A leader that alone is cut off would stall the job for that long. |
| A few followers always watch the lease | One slow write would depose a sound leader. |
| An overdue leader asks a few followers to write to the state | Chosen. It stays while they fail too. If one succeeds, it has one more lease's time to do the same. |

While it stays, it turns clients away, and its followers stop counting its word about revoked users as fresh.

## Who looks for a leader

The plan was to give the nodes ranks. But a member that waits at random, for up to 0.19 s times the number of nodes, needs none, and that
works whichever of them survive. The winner calls the members in its records. A newcomer, whom nobody calls, waits about as long again as it has waited.

| 1,000 simulated nodes, 50 ms a request, the leader loses power | Elected after | All joined after | Requests | Conflicts |
|---|---|---|---|---|
| Before | 5.2 s | 13.7 s | 15,210 | 11 |
| A run | 5.9 s | 16.1 s | 605 | 4 |
| A standing cluster | 5.7 s | 16.7 s | 4,247 | 0 |

In a standing cluster a call only makes the node look. A cluster that is restored from a backup has the same credentials and the same
members' addresses as its original, and would otherwise draw the original's nodes away.

Two first versions failed in the simulator, once its store had a capacity:

- Those who found the winner while it was reading the records were refused, and reported that they could not reach it. Such joins now wait.
- After a slow spell of 15 s, 300 nodes had no leader 45 s later. Each had waited long enough to report the dead leader as unreachable, and
  their conflicts filled the store. A node now reports only a leader whose lease it has seen renewed, and tries once.

A run's first leader no longer waits 3.9 s for nodes that might know of emptied records. In that time a thousand nodes would each look several times,
and a run whose records were emptied could at worst train its one job again, to the same bits.

## Reads of data

The plan was for the leader to limit the cluster's reads. A window in each reader, which halves when answers begin a second late, does that
without a message, and also serves `train`. It cannot go below two requests for each process.

## A rehearsal

Two hundred processes on one busy machine trained three small epochs from a mock bucket that serves 1,000 requests a second. Each row is one run.

| | Seconds | Terms | Requests | Of those, for data |
|---|---|---|---|---|
| Calm | 21 | 1 | 2,881 | 512 |
| The leader and a third of the others stopped after the first epoch | 46 | 2, the second after 6.5 s | 3,216 | 512 |

In the calm run, a node cost about nine requests: three listings and one read of the log, one write and two reads of keys, and two reads of the run's pins.
