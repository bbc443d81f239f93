# s3-hangs-after-fork

**How it showed.** Once a Python program had read from S3, a forked child that did so hung, and Ctrl-C did not end it.

**The cause.** The child gave its requests to the parent's runtime, whose threads a fork does not copy.

**The fix.** Each process makes its own runtime and clients. A child neither uses nor closes those of its parent.

**The test.** `test_s3_is_read_on_both_sides_of_a_fork`, in `python/tests/test_model.py`.

**The cost.** Each request asks for the id of its process.

**Found by:** a tester of the clients and connectors.
