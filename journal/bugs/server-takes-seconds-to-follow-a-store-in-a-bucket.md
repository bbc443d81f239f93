# A server took seconds to follow a store in a bucket

**How it showed.** A roll-back reached it after 4.0 s.

**Cause.** It listed the log every 2 s, and waited for two equal answers, as for a folder that may be half copied.

**Fix.** It asks for the next entry twice a second, and acts at once. The same case then took 0.4 s.

**Test.** `test_a_server_follows_a_store_in_a_bucket_within_a_second` in `python/tests/test_model_store.py`.

**Cost.** Three more reads in each 2 s.

**Found by:** a tester.
