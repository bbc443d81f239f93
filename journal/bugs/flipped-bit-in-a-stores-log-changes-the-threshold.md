# A flipped bit in a store's log changed the threshold

**How it showed.** One bit turned 0.7305 into 0.3305, with status 0.

**Cause.** Entries had no checksum.

**Fix.** An entry's first line has a hash of the others. A store of version 2 needs it in every entry.

**Test.** `every_flipped_bit_of_an_entry_is_noticed`, and `test_a_changed_entry_is_noticed` in `python/tests/test_store_weeks.py`.

**Cost.** Earlier releases cannot open a new store. Their own entries stay unchecked.

**Found by:** a tester.
