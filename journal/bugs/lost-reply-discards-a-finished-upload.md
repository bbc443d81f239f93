# A lost reply discarded a finished upload

**How it showed.** The reply to `CompleteMultipartUpload` was lost, and the repeated request got `NoSuchUpload`. `train` ended
with status 2 and "no such object", and removed its files.

**Cause.** Every 404 counted as bad input.

**Fix.** After any failure of that request, the object is compared with the file. An upload that has really gone is the store's
fault, with status 1. We did not compare tags, because stores make them in different ways.

**Test.** `test_an_upload_in_parts_outlasts_the_loss_of_its_last_reply` in `python/tests/test_lost_replies.py`.

**Cost.** The object is downloaded once after such a failure.

**Found by:** a tester.
