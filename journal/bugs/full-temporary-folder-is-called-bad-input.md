# An upload called a full temporary folder bad input

**How it showed.** `submit -` exited with status 2 when `TMPDIR` was full, and so did an upload from S3 during an outage. A
script that retries on status 1 gave up.

**Cause.** Every error of reading a piece became bad input.

**Fix.** Only undecodable bytes do. Other errors keep their kind, and a full folder's error names `TMPDIR`.

**Test.** `test_a_full_temporary_folder_is_not_called_bad_input`.

**Cost.** A read that fails while a piece is being sent is now tried again before the command fails.

**Found by:** a tester of the clients and connectors.
