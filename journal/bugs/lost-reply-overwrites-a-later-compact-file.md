# A lost reply made `compact` overwrite a later file

**How it showed.** A write to a bucket was carried out, but answered with 504. Its repeat replaced the file of a writer who had begun later.

**Cause.** A file of one part went as a plain PUT, which the S3 library repeats blindly.

**Fix.** Every output of one file is sent once. After a failure it is repeated only on the condition that the old object is still there. The
first write has no condition, or an earlier writer who finished meanwhile would win.

**Failed attempt.** Comparing only the tags missed a later writer who put the old contents back. The times are compared too. Those are
whole seconds, so the write of an object that is under a second old first waits for the rest of that second.

**Test.** The case of this name in `tests/bugs`, and `test_a_file_without_a_reply_is_written_unless_a_later_one_is_there` in
`python/tests/test_lost_replies.py`.

**Cost.** One more HEAD request for each output. Credentials that may write an object but not read it still repeat blindly.

**Found by:** a tester.
