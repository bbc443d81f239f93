# brief-fault-of-web-identity-fails-an-admitted-job

**How it showed.** Ten seconds of `ExpiredTokenException` or `IDPCommunicationError` from the token service failed an admitted job for good.

**Found by:** a tester of tables and buckets.

**The cause.** Only S3's own codes were known, so both counted as bad input. Expired credentials were then told by a message's last words.

**The fix.** The first code gives an error of the kind `Lapsed`, for which an admitted job waits. The second counts as passing.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
