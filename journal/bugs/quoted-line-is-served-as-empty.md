# quoted-line-is-served-as-empty

**How it showed.** `serve` answered the line `"dell monitor 27"" wide"` as it does an empty one, if a line feed followed it. `predict`
answered it rightly.

**Found by:** a tester of the clients.

**The cause.** The line feed was taken for the end of a label. It came with the fix of
[quotes-depend-on-the-split](quotes-depend-on-the-split.md).

**The fix.** A line loses its ending before its quotes are looked at, and only a tab ends a label.

**The test.** `a_quoted_line_by_itself_may_have_its_ending`.

**The cost.** None.
