# Under load, a batch was set aside for later ones

**How it showed.** While batches kept arriving, one that had started was answered only when the load ended.

**Cause.** Requests were jobs of the rayon pool that also ran their parallel loops. A thread that waited for a part of
its own request started the next request on top of it, and so on.

**Fix.** The queue is outside rayon, and each thread takes from it only between requests. An idle thread waits through a
second pool of one thread, so that it still helps with the others' loops. Reloads go through the same queue.

**Test.** `a_request_gets_help_from_idle_threads_and_is_not_set_aside_for_a_later_one`. It replaces a test that counted
how often batches overtook each other, which depended on the scheduler.

**Cost.** One more thread for each pool, and one more hand-over between threads for each request. Its time was not
measured.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
