# The advice for beginning a new archive let models expire

**How it showed.** After an archive's volume was replaced, `status` said to run `policy --archive none` and then to name the archive again.
A job that was past its age expired between the two commands, and its model was lost.

**Cause.** With no archive in the policy, nothing holds back expiry.

**Fix.** The admin now creates `.rotamax-archive` and names the archive again, so the policy always has one. The docs say that `--archive
none` lets such jobs expire.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
