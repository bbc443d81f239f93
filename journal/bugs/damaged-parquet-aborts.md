# damaged-parquet-aborts

**How it showed.** Six damaged bytes made a page claim 2^40 strings, and a footer that nested 2,000 groups overflowed a
node's stack. Each aborted `train`, and crashed nodes three times.

**The cause.** The `parquet` crate allocates for the counts inside delta-encoded pages at once, and parses a schema by
recursion. Only its panics were caught.

**The fix.** `read/parquet/decoded.rs` checks both counts of a delta-encoded page against the page's number of values,
and asks for their memory. `read/parquet/thrift.rs` walks the footer in a loop before the crate sees it, in a parser and
in a client. It refuses more than 64 nested groups, and measures the lists and the columns' paths. The crate ignores the
type that a field claims, so the walk checks those types up to the end of the schema. Otherwise a footer could show the
two of them different schemas.

A page could also hide its size from the old check, by stating it twice, or hold far more gzip than it stated. Headers
are now walked in the same way, and `read/parquet/unpacking.rs` unpacks gzip within the stated size.

**The tests.** `a_page_header_cannot_hide_its_size_and_gzip_pages_of_both_versions_are_read`,
`a_page_of_strings_cannot_claim_more_of_them_than_it_has_values` and
`a_schema_that_nests_too_deep_is_refused_by_a_parser_and_by_a_client`, in `crates/data/tests/readers/parquet.rs`.

**The cost.** The footer is read twice, and so are the lengths of delta-encoded strings. A page of LZ4 frames, which
only old writers made, asks for the most that it could unpack to.

**Later.** The types of a footer's fields were checked only up to the end of its schema, so a row group could hide a huge
list in a field that the crate reads as a number. All the structures that it reads are now checked, and their lists are
counted (`a_row_group_cannot_hide_a_list_in_a_field_that_the_crate_reads_as_a_number`). A label of 200 MB was also copied
before its length was checked (`a_label_that_is_too_long_is_refused_before_it_is_copied`).

**More tests.** `what_a_parquet_page_is_decoded_to_is_asked_for`, in `crates/data/tests/memory.rs`, has the gzip page
that is larger than it states.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
