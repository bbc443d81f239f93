# A replaced etcd member stayed a voter

**How it showed.** A member was replaced by one at a new address. etcd then had four voters, and stopped when any one of
the three real ones did.

**Cause.** A launcher removed only a member with its own address.

**Fix.** A launcher that etcd does not list first removes a member that `--etcd` does not name. It does so only when
every member's launcher has answered with the same list, so one mistyped list removes nobody. Until then it waits, and
names the member.

**Tests.** `a_member_at_a_new_address_takes_the_old_ones_place_once_all_have_the_new_list`.

**Cost.** The new member joins only after the other two have been restarted with the new list.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
