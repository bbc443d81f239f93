# A full audit log could not be read

**How it showed.** After 20,000 events about jobs with long names, `events` failed for everyone, because its reply was
over 8 MiB.

**Cause.** The log was bounded in events and not in bytes.

**Fix.** It is also bounded to 7 MiB. Over that, the group with the most bytes loses its oldest event. A log that is
already too long is cut at its next event.

**Test.** `a_flood_of_long_events_fits_in_a_message_and_pushes_out_nobody_elses`.

**Cost.** Fewer than 20,000 events are kept if they average over 367 bytes.

**Later.** A reply of 7 MiB was still too much: six at once aborted a leader of 64 MiB, and then the next. `ListEvents` now
gives pages of 256 events, which costs a round trip for each.

**More tests.** `the_audit_log_comes_in_pages_and_a_client_reads_them_all`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
