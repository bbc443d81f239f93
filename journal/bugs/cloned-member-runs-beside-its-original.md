# A clone of an etcd member votes in its original's name

**How it showed.** A launcher with etcd-0's sealed disk and address, on a machine to which no call to that address went, started etcd: with no
quorum, although another launcher answered there, and beside a quorum while etcd-0 was down. When etcd-0 came back, the member was removed.

**Cause.** Only a change of members needed another member to have called the launcher back. Resuming beside a quorum needed only that
nobody else answered, and the bootstrap probe asked nothing.

**Fix.** A launcher founds or resumes only once another member reaches it at its address. `resume-anyway`, and a start beside launchers that
refuse its protocol, as in an upgrade, still need only that no different launcher is reached.

A first attempt stopped a running clone once its original was back. The member's removal ended that clone without it, so it was dropped.

**Test.** `tests/bugs/cases/cloned-member-runs-beside-its-original.py`.

**Cost.** A member whose third port is closed to the others now waits, and says why. A round of the probe may take a second longer while a
member is silent.

**It came back.** With about seven runnable threads for each core, the case once saw the clone resume beside a quorum. `rejoin` took launchers that did not answer within a second
for those of an earlier release, and then asked nobody to vouch. Now most members must have refused the protocol's version. So a member also waits while the others' launchers
are paused. `a_member_does_not_resume_beside_a_quorum_whose_launchers_are_silent` shows that every time.

**Found by:** a tester, from the code.
