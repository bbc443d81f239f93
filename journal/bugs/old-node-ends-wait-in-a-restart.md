# old-node-ends-wait-in-a-restart

**How it showed.** With one node of the former release running, a short restart of the others ended `wait` with status 2.

**Found by:** a tester.

**The cause.** The fix of [node-of-former-release-fails-clients](node-of-former-release-fails-clients.md) remembered an answer only within one request.

**The fix.** A client remembers it for good.

**The test.** `an_earlier_answer_counts`.

**The cost.** A client that outlives an upgrade is told that the cluster does not answer, with the refusal as the reason.
