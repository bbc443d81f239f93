# An etcd member deleted a user's folder `data`

**How it showed.** `rotamax etcd --dir project` removed `project/data` and the user's files in it.

**Cause.** A data directory without a readable Raft log was taken to be worthless. Whatever was called `data.latest` was
removed too.

**Fix.** A member refuses a `data` that is neither empty nor etcd's, when it starts and again before it gives up its
vote. A log that cannot be read is moved aside. A former directory is removed only if it holds nothing but etcd's
folders.

**Test.** `a_folder_of_the_users_is_refused_and_left_alone` and
`an_unreadable_log_is_kept_and_makes_way_only_for_etcds_own_files`.

**Cost.** A member may keep two more former directories on its disk.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
