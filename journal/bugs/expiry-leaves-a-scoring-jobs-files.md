# Expiry left a scoring job's staged files

**How it showed.** A scoring job was cancelled while its bucket was away, and expired. Its staged files stayed for good.

**Cause.** `delete` waited for the job to tidy its folder, and expiry did not.

**Fix.** Expiry waits too.

**Test.** The case of this name.

**Cost.** Such a job stays for as long as its folder cannot be reached.

**Found by:** reading the code.
