# Replaced exports, `keep` and scoring jobs take a user past their quota

**How it showed.** With a quota of 12 MiB and an archive, a user kept 47 MiB after 19 `--shared` retrains in which each export replaced
the last. With a folder for each export, `keep` on every job gave her 51 MiB. A user with a quota of 1 KiB had a scoring job hold another's model.

**Cause.** An archived job's rows counted for nothing, on the assumption that they would give way. Whether they can was found out only when
the whole cluster was short of room. `keep` and a scoring job's submission never asked the quota.

**Fix.** `queue/quota.rs` has all three checks.

- A job is admitted only if it fits beside all its owner's cached rows, less those whose files the nodes have just found unchanged. The
  oldest caches are checked first, and dropped. A check alone would leave the rows to become permanent when old exports are deleted. To wait
  for the drop would hold the job up for as long as the archive is down or someone reads the old model.
- `keep` is refused if the cache does not fit in the quota.
- A scoring job is refused if others' models do not fit, as a warm start is.

**Test.** `tests/bugs/cases/replaced-exports-pass-the-quota.py` and `keep-and-scoring-pass-the-quota.py`.

**Cost.** A user with a quota loses old caches sooner, and their job's admission may wait for a listing. `user list` shows cached rows only
once they are known to stay.

**Found by:** a tester.
