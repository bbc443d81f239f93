# recurring-rows-get-too-unsure-answers

**This bug is open,** and recipe 9 caused it. No fix has been tried.

**Found by:** a tester of that recipe's fixes.

**How it shows, and its cause by reading.** New orders of 1,000 known products were all right at a stated 14%, against 99.5% in 0.6.0. Equal rows are held out together, so the temperature is fitted on unseen products alone.
