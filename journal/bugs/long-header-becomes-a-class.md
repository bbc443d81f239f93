# A header with a long name became a class

**How it showed.** `Product category<TAB>Product title as shown in shop` trained as a row, with no warning.

**Cause.** Any first line of more than four words was a row.

**Fix.** It is refused if its label is the rarest, and alone has capitals or spaces. Undoing the earlier fix would again
refuse valid rows for their order.

**Tests.** The case of this name in `tests/bugs`, and `a_first_line_whose_label_stands_out_is_refused_as_a_header` in
`crates/ingest/tests/readers/labels.rs`.

**Cost.** The fix is partial. A long header that is written like the labels has the bytes of a valid row, so it is trained
on, with a warning.

**Found by:** a tester.
