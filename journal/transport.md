# Frames on TLS streams, not gRPC

Every class block crosses a link at every hop, on a node that has one core and a hard memory budget.
The transport had to be cheap, to read into memory that the receiver has already set aside, and to
run unchanged in the simulator.

## What was compared

`cargo run --release -p rotamax-net --example transport` (b805df4; since deleted, and ef6f374 still has it) hands on 200 blocks of 6.5 MB,
with both ends on one thread. gRPC is tonic over the very same TLS stream, with 4 MiB windows, big
frames and the same CRC. The machine was busy (load 21 on 32 cores), hence the spread.

| MB/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Frames, no TLS | 1,330 | 1,078 | 1,582 |
| Frames, TLS | 827 | 711 | 1,040 |
| gRPC, TLS | 631 | 736 | 863 |

Frames were 1.31, 0.97 and 1.21 times as fast: less of a gap than we had guessed, and not the reason.
The reasons are these. gRPC is that fast only with wide windows, which let each peer put megabytes
into memory that the budget knows nothing of, while a frame waits in the kernel until there is room.
And a byte stream is all that the simulator has to provide.

At about 1 GB/s for both ends, a link that is full both ways at 625 Mbit/s takes 8 to 11% of a core.

rustls reads 4 KiB at a time, so `socket.rs` reads 64 KiB ahead of it. That buffer exists only while
bytes are arriving: a standing one would be 64 MiB on a leader of 1,000 nodes.

## `--link-rate`

Traffic shaping in the kernel needs privileges and a network namespace for each node, so the cap is
in the process, under TLS. A socket moves up to 2 ms' worth, pays afterwards, and rests until the link
has caught up. Paying afterwards is what lets a heartbeat through at once. Set to 625 Mbit/s, it
delivered 623 Mbit/s of payload. Its limits: an idle link has 5 ms of credit, and TCP/IP headers and
the calls to etcd are not counted.

## Two bugs

**A request close behind the handshake** (b805df4). A stranger may send 8 KiB before it has proved
who it is, and more was an error. But TLS reads on past a finished handshake, into the first request,
so a big one was cut off. The benchmark found it. Now the socket only stops reading.

**Killing the leader of 1,000 nodes left the cluster without one.** One machine, load 60 to 145:

| Change | After the leader is killed |
|---|---|
| None (9270672) | 99 leaders in ten minutes, and about 11 nodes joined each |
| Evict a handshake only if nobody has got in for 200 ms | No better: the listener took its own slowness for a stall |
| Count the stall in turns of the scheduler; hedge calls to etcd later; complain later | No evictions. One recovery in 16 s; the next had none in 20 s |
| Also let only 8 nodes stand for election at first | None in 20 s. A wrong guess, and not kept |
| P-256 keys (03b4ca1), without that last change | All back in 6.7, 6.7, 7.1 and 7.0 s, with one election each |

Only after three guesses did we take a profile: four fifths of the new leader's time was P-384
arithmetic. It was the certificate library's default curve, and ring has no fast code for it. The
handshakes starved the lease's renewal, and each new leader met the same crowd. The eviction was a
bug too, and has its test: the old listener lets in 303 of 400 honest callers.
