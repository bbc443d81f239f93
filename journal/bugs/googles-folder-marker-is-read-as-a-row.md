# A folder's marker was read as a row

**How it showed.** A folder that Google's console made can be an object `week/` of 11 bytes. `predict` gave 201 answers for 200 rows, each to its neighbour.

**Found by:** a tester of Google's store, on a mock.

**The cause.** A listing knew a marker by its being empty.

**The fix.** It knows one by its last slash.

**The test.** `a_folders_marker_is_no_data_even_if_it_has_bytes`.

**The cost.** None.
