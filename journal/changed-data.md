# Noticing changed data

**Problem.** A model ignores features that it has never seen, so an export that changes its format lowers accuracy and says nothing. A fixed limit on the share of
unseen values cannot work. On unchanged real text that share runs from 0.4% to 80%, depending on the language and the features.

**Choice** (310ac37). The catalogue keeps the share that each column would have if each training row were left out in turn. A warning needs twice those odds, ten
points more, and a margin of 1/√rows. The counts come from the catalogue alone, so they are the same for a folder, a compact file and a job.

On 17 sets of real text, the expected share was within 0.4 points of the test rows' with the default features, and within 1.4 with single words. There was no false warning.
The first 2,000 test rows were then damaged in three ways. The table counts the sets that lost about ten points of top-1 or more, with the default features:

| Damage | Sets that lost so much | Of those, warned |
|---|---|---|
| Percent-encoding | 13 | 13 |
| UTF-8 read as Latin-1 | 5 | 5 |
| An HTML tag round each text | 5 | 4 |

**The miss.** With single words as features, the HTML tag was noticed on none of the 17 sets, although it cost up to 46 points. It adds a few words that the model
mostly knows. Noticing that would take a comparison of how often known words occur, which is not built.

A number cannot be unseen, so a number counts as unseen when it is outside its column's bins. That catches prices that turn from dollars into cents, but not the reverse if they stay in range.
A column that has become empty has no unseen values at all, so it has a rule of its own.
