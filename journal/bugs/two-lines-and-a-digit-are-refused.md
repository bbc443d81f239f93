# two-lines-and-a-digit-are-refused

**How it showed.** A `text,label` file from a CSV library was refused whole for one text, `Please refund me.⏎Order 48213`.

**Found by:** a tester of the clients. [The check for stray quotes](stray-quote-swallows-a-few-rows.md) had made the bug.

**The cause.** A value's closing line goes on with the record's later fields. So it always looked like a row with a known label, and
the digit alone decided.

**The fix.** If a quote was opened by mistake, the opening line is a whole row too. A value of under eight further lines is now
accepted if that line lacks the later fields. In a value of two lines, it must not read as prose, and its later fields are
the ones that are judged.

**The test.** `a_records_own_later_fields_do_not_show_that_its_last_line_is_a_row`.

**The cost.** A stray quote that joins two rows now gives only a warning if the first has a label that no other row has, as it did
with the label's column first. So does one that joins a few rows, of which the first is too short.
