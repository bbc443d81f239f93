# Replayed greetings kept far clients out

**How it showed.** 400 copies of a TLS greeting had a handshake aborted after 0.2 s, so a caller with a longer round trip
never got in.

**Cause.** Nothing told an honest handshake from a stranger's, so the oldest gave way.

**Options.** Thousands of places would take more memory than a small node has. Dropping copies alone does nothing against
someone who changes a byte. Sharing by address alone fails against many addresses, and behind a proxy.

**First fix.** rotamax's callers put a pass in their greeting, and went first. It was a hash of some random bytes and of the
authority's certificate. But a revoked user still has that certificate, and any user could take every place: 300 of their
greetings had a far caller's handshake aborted. By finishing a handshake now and then, they could also keep the others
from ever counting as stalled, and so hold them for 10 s each.

**Fix.** A pass is now the caller's certificate and their signature of the random bytes. The node judges it as it would
judge the caller, so a revoked user is a stranger. Callers with a valid pass go first. Each user is one party and the nodes
are another, and the party with the most handshakes gives way, as does the address with the most within a party. A copy of
a greeting or of a pass is dropped while the first is under way. The web page's port ignores passes, since browsers have
none. A hash keyed by the user's certificate would have been cheaper, but the nodes' certificate shows the first admin's.

**Tests.** `a_far_caller_keeps_its_place_while_strangers_replay_greetings`,
`a_far_caller_keeps_its_place_while_a_revoked_or_hostile_user_sends_greetings` and
`a_user_who_finishes_some_handshakes_cannot_keep_all_the_other_places`. The crowd in
`garbage_and_a_crowd_of_silent_callers_keep_nobody_out` now sends 400 different greetings, because copies take no place.

**Cost.** A greeting carries a certificate and a signature. Each connection costs its caller one more signature, and a
client's costs the node two more checks of one. The certificate is masked with the authority's, so another user who
overhears a greeting can read who is calling. A browser is not protected from a stranger at its own address or at hundreds
of others.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
