# tune-holds-out-the-label-names

**How it showed.** With `--hold-out` 2, 7 or 14, `tune` ended with status 2, because the file "gives no label a name".

**Found by:** a tester of the clients.

**The cause.** Every name had a hash that no share was meant to hold out, but that hash was hashed again.

**The fix.** The parser asks whether it is reading names, and the special hash has gone.

**The test.** `test_tune_holds_out_no_name`.

**The cost.** None.
