# Copies stayed in one zone

**How it showed.** A job ran while one of two zones was down. Its objects kept both copies in the other zone for good, and
`cluster status` showed nothing to repair.

**Cause.** Zones were only a preference when a copy was placed or removed.

**Fix.** Each review looks for objects whose copies are all in one zone, and has another made in a second zone. The usual
removal of surplus copies then keeps both zones. A copy goes only to a disk that it does not crowd, so relieving a crowded
disk and spreading over zones cannot undo each other. A commit does not wait for a second zone. Such objects count as "to
repair" while another zone has room for them. Repair also waits for a busy node in another zone, where it used to take a
free one in the same zone.

**Test.** `an_object_in_one_zone_gets_a_copy_in_another_if_that_has_room`.

**Cost.** In a cluster with several zones, each review walks the wanted objects once more.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
