# After a lost reply, a writer replaced a later model

**How it showed.** A model became current in a bucket, and the reply was a late 504. A second `train` meanwhile replaced it, and
ended with 0. The first then published again, and deleted the second's files.

**Cause.** The writer took the 412 of its repeated request for a lost race.

**Fix.** After any failure it reads the pointer back. A generation with a higher number than its own is that of a writer who began
later, and stays. It publishes again only if another has taken its own number, which proves that its write had no effect. It
removes its files only once the pointer has changed, because until then a delayed request could still make them current. A list of
earlier generations in the pointer would also have told, but earlier releases would drop that list.

**Test.** `test_a_writer_without_a_reply_leaves_a_later_model_in_place` in `python/tests/test_lost_replies.py`.

**Cost.** One more read after a write that fails.

**Found by:** a tester.
