# weights-unit-decides-if-label-names-are-learnt

**How it showed.** Classes with only a name were right in 100% with weights near 1, and in 0% with the same weights times 100.

**Found by:** a tester of the clients.

**The cause.** A name was a row of weight 1, whatever the other rows weighed.

**The fix.** A chunk marks its names, and they get the rows' mean weight once all the rows are counted. The heaviest 256th of the rows cannot raise that mean. So names
have the same share of the weight as in data without weights.

**The test.** `test_a_name_weighs_as_a_usual_row_whatever_the_unit`.

**The cost.** None.
