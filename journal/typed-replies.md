# Typed replies, and how long a client waits

## Each request names its reply type

Until commit 846e5b2, all tasks shared one `Outcome` enum and all client requests shared one `ClientResponse`, and each caller
picked its variant by hand. A stage that ended with the wrong variant panicked the leader, and a save that did so was waited for without end.

| Option | Why not, or why |
|---|---|
| Send each reply without a tag, and decode it as the type that the caller expects | postcard does not describe its data, so a wrong reply can decode as a right one. Any bytes decode as `()` |
| A trait for each family of requests | Four traits and four macros would say the same thing |
| **One trait, `Variant`, and one macro, `request_enum!`** | Chosen. It serves tasks, steps of ingest, client requests and calls to nodes. A reply's tag is one byte |

A reply of the wrong kind is a `Damaged` error. For a task it counts as a fault of the node that sent it.

## A client learns the nodes' timeouts

On 1,000 processes that shared one machine, `evaluate` failed although the nodes ran with `--failure-timeout 10s`
([thousand-nodes.md](thousand-nodes.md)). Every limit in the client was a constant that suited the default of 3 s: 2 s of silence
on a call, 1.5 s of retries for a query, 3 s for a download, and 20 s for a request. The operator's setting never reached it.

| Option | Why not, or why |
|---|---|
| Raise the constants | With the defaults, a query that cannot be answered would no longer say so within 5 s |
| Give clients an option, or put the timeout in the connection file | Every user would have to know it, and the file would go out of date |
| **Nodes send their timeouts with every reply to a client's request, errors included** | Chosen. The client multiplies each limit by the ratio of the nodes' timeouts to the defaults, and the leader does so for read pins |

The delays after which a client also asks a second node are not stretched, because asking early is harmless.
Until its first reply a client still allows 2 s of silence on a call, and keeps trying nodes for 20 s.

In the simulator, with timeouts of 10 s and every node paused for 9 s, a query used to fail and is now answered.
With the defaults it still fails within 5 s. Both are regression tests.
