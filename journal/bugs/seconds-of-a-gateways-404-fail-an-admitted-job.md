# Seconds of a gateway's 404, or of an expired token, fail an admitted job

**How it showed.** Three seconds of `404 page not found` failed 27 of 37 scoring jobs, with status 2 and "no such object". Five seconds of
`ExpiredToken` failed 9 of 22.

**Cause.** Any 404 was a missing object, and an expired token was bad input after 2.75 s.

**Fix.** A 404 whose text has no S3 code is a passing fault if it answers a signed listing, write or read of a known version. An answer to
`HEAD` has no text, so a listing must confirm it. An admitted job waits for new credentials, and its status says so.

We did not distrust every such 404, because a web server in front of a bucket gives one for an object that really is missing.

**Test.** The case of this name in `tests/bugs`.

**Cost.** One more request for an object that is missing.

**Found by:** a tester.
