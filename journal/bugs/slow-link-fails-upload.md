# slow-link-fails-upload

**How it showed.** Over a steady link of 10 Mbit/s or less, `submit`, `evaluate JOB` and `export` failed and blamed healthy
nodes.

**The cause.** Each 128 KiB had to pass within 2 s, while up to 48 transfers shared the link and hedging added more. The
wait for a reply also began while the socket still held unsent bytes.

**The fix.** Between a client and a node only 16 KiB must move within the timeout. A node repeats its go-ahead while a
client's bytes arrive, and the client listens as it sends, so a paused node is still noticed in 2 s. And
`crates/client/src/link.rs` watches how fast the transfers move. While they are slow, fewer run at once, none is hedged,
and a failure is tried again up to eight times. One fast transfer turns all that off for 10 s, since the fault is then
one node's.

Watching only completed steps was not enough: 48 transfers on 1 Mbit/s complete none. So a transfer that stalls among
others, just after its node has answered, also lowers the limit. A limit of one left three quarters of a lossy link
idle, so it is at least four unless those stall too. Starting with few transfers was rejected, because a
query's time to score cannot be told from its time on the link, and a large cluster would have been asked in turn.

A connection also stuck at 36 KB/s on a link of 4 Mbit/s, because Linux sent bursts that were longer than the link's
queue. With shorter bursts it carried 480 KB/s, so a client's sockets now send at most 24 KiB at a time.
That was not enough: the nodes' replies stalled in the same way, and `evaluate JOB` took from 28 s to over two minutes, or
failed. Nodes now answer clients in bursts as short, and three runs took 16 to 20 s.

Without TLS a node took every client for a node, so it sent long bursts, and dropped a client that took over 2 s to read
128 KiB. Of two runs of `evaluate JOB`, one took 29 s and the other over two minutes. Such a node now answers everyone in
short bursts, and a client says in its handshake that its link may be slow. Two runs then took 19 and 22 s.

Bursts of 24 KiB were still dropped whole by a queue of 12,500 bytes, which is 0.1 s at 1 Mbit/s, and `evaluate JOB` had not
ended after 130 s. With 8 KiB it took 27 s. With half that queue it took 83 s, against 20 s with bursts of 4 KiB. Bursts now
have 8 KiB, because each is a system call on fast links too.

**The tests.** `a_slow_link_carries_an_upload_a_query_and_a_download` and
`a_paused_node_is_still_passed_over_on_a_slow_link`, in `crates/sim/tests/regressions/slow_links.rs`, and
`a_node_answers_a_client_in_short_bursts` and `a_node_without_tls_answers_in_short_bursts`, in
`crates/transport/tests/sockets.rs`. The simulator's connections never fill, so
`a_client_without_tls_may_read_slowly_but_a_node_may_not` is in `crates/worker/src/node/tests.rs`.

**The cost.** Clients, and nodes that answer them, make more system calls, as do nodes without TLS when they answer each other, and the protocol has the repeated go-ahead. A user can hold their own share of a node with an eighth of the
traffic that it took before, and a client that stops reading is dropped after 24 s in place of 3 s.

**More tests.** `a_client_sends_in_short_bursts` and
`only_while_a_slow_transfer_moves_are_hedges_put_off_and_a_few_failures_excused`.

**Later.** [Healthy nodes were still hedged](healthy-nodes-hedged-on-a-slow-link.md) at the start and the end of a query.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
