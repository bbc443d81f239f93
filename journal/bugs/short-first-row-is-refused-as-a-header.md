# A short first row was refused as a header

**How it showed.** The same rows trained if `garden<TAB>steel rake` came last, and were refused if it came first.

**Cause.** A first line of up to four words was a header if its label was the rarest. But some label is the rarest, and any row may come first.

**Fix.** Several words are a header only if something else sets them apart: no other text is that short, or a field has
[a usual name of a column](header-of-raw-text-becomes-a-class.md).

**Test.** The case of this name in `tests/bugs`, and `a_first_line_whose_label_stands_out_is_refused_as_a_header`.

**Cost.** A header of several unusual words, written like the rows and above texts as short, now gives a warning and not a refusal. The
rarest label beside a single word is still refused, because that is what most headers look like.

**Found by:** a tester.
