# One refusal keeps `serve` on the old compact file

**How it showed.** One request for the new file got a 403, and a minute later the old model was still served.

**Cause.** A refusal is bad input, as a faulty model is, and `serve` left such a model alone for five minutes.

**Fix.** In a bucket, that pause begins at a second, and doubles up to the five minutes.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A file that really is no model is downloaded up to nine more times.

**Found by:** a tester.
