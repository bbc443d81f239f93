# serve-scores-a-fasttext-label

**How it showed.** For the line `__label__kettle steel fry`, `predict` answered `pan` and `serve` answered `kettle`.

**Found by:** a tester of the clients.

**The cause.** `encode_line` knew only `label<TAB>text`, so the label's words were text.

**The fix.** A line with a word that starts with `__label__` is split by the function that reads fastText's files.

**The test.** `a_line_by_itself_is_read_as_it_is_in_a_file`.

**The cost.** `serve` answers such lines otherwise than before, for saved models too, and refuses one with several labels unless the
model has `--first-label`. A text that really has such a word can be sent as an object.
