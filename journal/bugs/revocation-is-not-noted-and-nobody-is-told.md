# revocation-is-not-noted-and-nobody-is-told

**How it showed.** The nodes had their credentials read-only. A second admin revoked a user with his own connection file, and got status 0 and no warning. After an
earlier backup was restored by the manual, the user was served again.

**Found by:** a tester.

**The cause.** By reading, a node only logs that it cannot note the revocation, and still reports that it has taken the users. The command writes a note itself, or warns,
only if its connection file lies beside the credentials.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. Nodes could report whether they have noted it, and the command fail if none has.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because its restore has fixed waits, which a busy machine can outlast.
