# blank-s3-answer-drops-a-file

**How it showed.** A proxy answered one `HEAD` request with status 200 and nothing else. `train` read 580 of 600 rows, and ended
with status 0.

**Found by:** a tester of the clients.

**The cause.** The answer's length of zero was taken for the object's. It had no ETag to compare with the listing's, and an empty
object is never downloaded, so nothing noticed.

**The fix.** An answer to `HEAD` that has no bytes and no ETag is faulty. It is asked for again up to ten times, and then
the command fails. A real empty object has an ETag. At first a time was enough too, until a tester of the fix lost rows to such an answer.

**The test.** `a_blank_answer_is_not_an_empty_object`.

**A new bug.** A store that answers so about a folder could no longer be read, as a tester of the fix showed through a proxy. The
folder is now listed all the same.

**The cost.** None for a sound store. That one takes 2.75 s longer, unless the address ends in a slash. A store that gives no ETags
at all is refused if an empty object is named by itself.
