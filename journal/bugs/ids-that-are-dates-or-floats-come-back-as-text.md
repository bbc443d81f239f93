# Ids that were dates or floats came back as text

**How it showed.** Parquet answers could not be joined to their rows by ids that were dates, decimals or floats.

**Cause.** Only integers kept their type.

**Fix.** Floats, decimals, booleans, dates and timestamps keep theirs too. A column whose files disagree is still text, and so are
durations and UUIDs.

**Test.** `test_ids_keep_their_types` and `test_ids_of_several_types_become_text`.

**Cost.** A program that cast its own ids to text in order to join them must stop doing so.

**Found by:** a tester who worked as a catalogue's scientist.
