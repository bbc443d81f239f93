# python-keeps-its-first-s3-settings

**How it showed.** A Python process set new keys and a new endpoint, and `save` wrote to the old store.

**Found by:** a tester.

**The cause.** A bucket's client was made once for each process.

**The fix.** The clients are made again whenever an `AWS_*` variable, or a file of the named profile, has changed.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Each request looks at the environment.
