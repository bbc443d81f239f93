# A cloned etcd member removed a healthy one

**How it showed.** A replacement had a running member's `--advertise`, which on its own machine led to itself. It removed that member,
and etcd lost its quorum.

**Cause.** The launcher called the address itself to see whether it was taken, and took silence for a no.

**Fix.** It has the other launchers call the address. It removes a member only if one of them reaches this very process there, and none
reaches another. A clone with a copy of the disk does not resume either while they reach another.

**Tests.** The case of this name.

**Cost.** The launchers' protocol is 4. A member with an empty disk rejoins only while another launcher can call it.

**Found by:** a tester.
