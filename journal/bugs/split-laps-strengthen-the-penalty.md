# split-laps-strengthen-the-penalty

**How it showed.** With `-C 1 --part-rows 200`, the top-1 on 3,000 rows of 100 dense columns and 10 classes was 44.4. Without
`--part-rows` it was 57.8. Commit e5a49b2c gives the same figures, and no parent is needed.

**Found by:** a fuzzer of warm starts with split laps. It looked for a reported loss of five points against e5a49b2c with constant
week numbers. In 578 random cases of that kind, the top-1 was never more than two points under that commit's.

**The cause.** `Combiner::finish` gives a common feature the mean of the parts' changes, and then applies the penalty of the whole lap.
Each of 15 parts has a 15th of the rows, so the penalty is 15 times as strong beside the data. Whole laps with `-C 0.067` gave 45.1.

**Why it is open.** The cure is to give such features one part's penalty. Where every feature is common, that is the same as a `C` 15
times as large, which gave 57.5. But it would change the bits of every job with split laps, and what each `C` that a user has tuned
means, by up to 64 times. The default `C` and the parts' size were tuned with the present rule. So it needs a new recipe, measured on
large real data, and no change to the code has been tried.

**The test.** `test_split_laps_strengthen_the_penalty` is expected to fail.
