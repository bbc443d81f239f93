# long-documents-lose-their-opening-words

**How it showed.** Long documents whose headline named the class lost over ten points against release 0.12.0, which had chosen `--terms early`.

**Found by:** a tester of the fix for [long documents](long-documents-lose-their-word-counts.md).

**The cause.** That fix gave long texts `plain` without any contest. But the start of a text, which is what the sample keeps, does show whether its first words say most.

**The fix.** `plain` is only the first choice for long texts, and `early` is tried against it. `fine` is not, since only whole texts could show what it drops.

**The test.** The script of this name.

**The cost.** One more contest for such data.
