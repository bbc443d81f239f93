# A late repeat undid keep and revoke

**How it showed.** A connection was held up, so the client sent its request again. The first copy arrived after a later
command, and undid a `keep` or a revocation.

**Cause.** The leader carried out whatever arrived.

**Fix.** The client wraps each such request in `Guarded`, which names the revision of the job or of the cluster. Every
request that is carried out raises that revision, in etcd, so all older copies are void. The last 16 nonces tell a
client whose reply was lost that its change was made. Nonces alone would not do: their number is bounded, and they do
not stop a request whose client has given up.

The first version answered a repeat with the reply of another kind of request. So if the first reply was lost, the
command reported damage although its change had been made. The second of these tests now checks the reply's kind.

**Test.** `a_request_that_a_paused_node_delivers_late_does_not_undo_a_later_one` in
`crates/sim/tests/regressions/requests.rs`, and
`a_guarded_change_is_made_once_and_never_after_a_later_one_even_by_another_leader` in `crates/leader/tests/leader.rs`.

**Cost.** One more round trip and one more write for each such command. A new request, and a new field in two records.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
