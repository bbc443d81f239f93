# Unreleased builds are not told apart

This is open.

**How it shows.** A client of commit 6c4962e passes a present node's check of the version. It then calls a sound model damaged,
and some of its commands time out. Its nodes also start in present folders. If that cluster has no job, one of them rewrites
the lineage, and the present build then refuses the cluster.

**Cause.** Both builds call their formats version 3, because a version rises only once between two releases. A present build
knows the earlier one's folders and records by their marks, but the earlier build cannot know the later marks.

**Considered, and not tried.** Raising the three versions to 4 would mend it, and so would a revision in the greeting for the
first half. [CONTRIBUTING.md](../../CONTRIBUTING.md#changing-bits-or-formats) rules out the first, and the second is the same
thing under another name. Releases are not affected.

**Test.** `test_unreleased_builds_share_a_version`, which is expected to fail.

**Found by:** a tester of the operator's tools.
