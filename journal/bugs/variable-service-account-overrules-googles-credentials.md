# `SERVICE_ACCOUNT` overruled Google's credentials

**How it showed.** With an account's name in that variable, every command on `gs://` ended with 2.

**Found by:** a tester of Google's store, on a mock.

**The cause.** The library reads it as the path of a key.

**The fix.** Only the variables that begin with `GOOGLE_` reach the library.

**The test.** The script of this name.

**The cost.** Whoever relied on that undocumented variable must rename it.
