# Replayed greetings kept far clients out

**How it showed.** 400 copies of a TLS greeting had a handshake aborted after 0.2 s, so a caller with a longer round trip
never got in.

**Cause.** Nothing told an honest handshake from a stranger's, so the oldest gave way.

**Options.** Thousands of places would take more memory than a small node has. Dropping copies alone does nothing against
someone who changes a byte. Sharing by address alone fails against many addresses, and behind a proxy.

**Fix.** rotamax's callers put a pass in their greeting: random bytes, and a hash of those and the authority's certificate,
which no handshake shows. Callers with a pass go first, and callers without cannot abort them. A copy of a greeting or of a
pass is dropped while the first is under way, so an overheard one holds one place. Within each kind, the address with most
handshakes gives way. That protects browsers, and covers a revoked user, who can still make passes.

**Test.** `a_far_caller_keeps_its_place_while_strangers_replay_greetings`. The crowd in
`garbage_and_a_crowd_of_silent_callers_keep_nobody_out` now sends 400 different greetings, because copies take no place.

**Cost.** A greeting has a pass of 61 bytes. A browser is not protected from a stranger at its own address or at hundreds of
others, and if `ca.pem` is public, rotamax's callers have only that protection too.
