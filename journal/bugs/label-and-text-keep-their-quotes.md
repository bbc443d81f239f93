# label-and-text-keep-their-quotes

**How it showed.** pandas wrote the columns `label` and `text` with tabs, and the label `Monitors 27"` became the class
`"Monitors 27"""`, with no warning. With the columns in the other order it was right.

**Found by:** a tester of the clients.

**The cause.** That one header makes a file raw text and not a table, and raw text had no quoting.

**The fix.** After that header, a line of two fields whose quotes are all proper loses them, by a table's rules. Any other
line is read as before. Every piece of such a file gets a copy of the header, so that the cuts do not matter. A new catalogue
says `decoded_cells`. A model without that keeps the quotes, for its audit and its answers. A warm start and `compare` match its
quoted labels with the new ones.

**Not chosen.** Reading the file as a table would refuse texts that hold tabs, which raw text allows.

**The tests.** `a_table_of_label_and_text_loses_its_quotes_however_it_is_cut`,
`a_model_that_was_trained_on_quotes_keeps_them_and_passes_its_classes_on` and
`a_model_that_keeps_the_quotes_of_raw_text_can_be_compared_with_one_that_does_not`.

**The cost.** Such a file gives another model than before if it has a quoted field, even one whose quotes were meant as text.
Earlier builds refuse every new model's catalogue. A file without a header still keeps its quotes, because nothing says that it
is a table.

**Later.** This fix caused [equal-fingerprints-read-cells-differently](equal-fingerprints-read-cells-differently.md) and
[quotes-depend-on-the-split](quotes-depend-on-the-split.md), whose fixes replace parts of it.
