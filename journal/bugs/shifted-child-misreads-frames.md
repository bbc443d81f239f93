# shifted-child-misreads-frames

**How it showed.** A parent had the columns `a b c d rare`, and its child's file lacked `a`. The child took the parent's
names, and top-1 was 0.76 on its own rows and 0.17 on the frame. The same happened when a file gained a column and the
parent's last was all 0. A child without names read the parent's frame by position if the frame had one more column. A
job's validation table was never checked against the job's file.

**The cause.** [Two earlier fixes](warm-start-on-a-matrix-drops-the-names.md) looked only at the lowest and the highest
index in use, so one rare value could stand in for a whole column. And a table was accepted unless it matched one of a
list of bad cases.

**The fix.**

- A matrix records its width, which alone decides whether it takes the names.
- For a file, every column's share of the rows is compared with the parent's. It takes no names if, from some index to the
  end, the parent's neighbouring columns fit much better than the same ones. Differences that may be chance do not count,
  and nor do columns that were like their neighbours. A first version counted those, and missed a move by two.
- A child without names refuses every table that has one of its parent's columns. A first version allowed a table that was
  exactly as wide as the child's data. But a child of `new a b c d` cannot be told from one of `a b c d new`, so that
  version misread the frame of the second.
- A validation table is sent with its names, and the job applies that rule once it has its model. Refusing at submission
  was rejected, because it would refuse every such table, including the usual one that is right.

It was tried on 60 random parents of 6 to 400 columns. All 120 files of new rows with the same columns kept the names,
although in half of them the shares had changed by up to 40%. None of the 240 that had lost or gained columns did.

Data without names cannot show that two columns were swapped, or that one replaced another. So data of the parent's
width is taken to have the parent's order, as the warm start's weights are.

**The tests.** `test_a_warm_start_on_moved_columns_reads_no_table_wrongly` and the three after it, in
`python/tests/test_numbers.py`.

**The cost.** A child without names refuses even its own frame, and needs `X.to_numpy()`. So
`test_a_warm_start_of_another_width_takes_no_names` now expects that refusal. A file in which an unused last
column has become common takes no names without `same_indices`, because that is just how a new first column looks. The
reading options have `matrix_width` in place of a flag, in the protocol and in the records. A validation table that cannot
be matched is refused only after training. The step that compares the shares reads all of the
parent's catalogue, and takes 8 bytes for each name.

**A hole in the first version.** It tried only moves of one column. A parent whose last two or three columns were unused then
passed its names to a file with as many new ones in front, and top-1 fell from 0.61 to 0.28. Each number of gained columns is
now tried, up to the number of rare ones at the end, or 64. The same tester showed two valid files that lose their names,
because a flag beside an unused last column had become ten times rarer, or a one-hot month had changed. A lost column looks the
same, so that stays, and the refusal now names `same_indices`. Trying more moves has a price too. In 30 random tables in which
one rare flag became common, 7 valid files lost their names, where 1 had. Files with gained columns that were misread fell from 2
of 30 to none.

**Found by:** a tester of the recent fixes, and the hole by a tester of this fix.
