"""Of the answers that get 75% or 90%, about that share is right, also if some titles cannot tell
sibling classes apart. The rows are whole, the labels have no noise, and the test rows are drawn
like the training rows."""

from bed import bug, no_case, right, run
from user_bed import np, pd, worst_band


def titles(rows, classes, siblings, seed):
    """A title names its family, has four common words, and in three cases of four a word of its own
    class."""
    rng = np.random.default_rng(seed)
    sizes, common = 1 / np.arange(1, classes + 1) ** 0.7, 1 / np.arange(1, 5001)
    kinds = rng.choice(classes, rows, p=sizes / sizes.sum())
    filler = rng.choice(5000, (rows, 4), p=common / common.sum())
    texts = []
    for kind, words in zip(kinds, filler, strict=False):
        own = [f"c{kind}x{rng.zipf(1.6)}" for _ in range(2) if rng.random() < 0.5]
        texts.append(
            " ".join(
                [
                    f"f{kind % (classes // siblings)}x{rng.integers(3)}",
                    *(f"n{it}" for it in words),
                    *own,
                ]
            )
        )
    return pd.DataFrame({"label": [f"k{kind}" for kind in kinds], "text": texts})


def worst(siblings):
    table = titles(60_000, 1000, siblings, seed=0)
    table[:30_000].to_csv("train.csv", index=False)
    table[30_000:].to_csv("test.csv", index=False)
    run("train", "train.csv", "--out", "model", "--threads", 3)
    run("predict", "model", "test.csv", "--given-label", "--out", "answers.parquet", "--threads", 3)
    answers = pd.read_parquet("answers.parquet")
    return worst_band(answers.probability, answers.label == answers.given_label)


_, stated, share = worst(siblings=1)
if abs(stated - share) > 0.08:
    no_case(f"without siblings, answers given {stated:.0%} are right in {share:.0%}")
rows, stated, share = worst(siblings=4)
(bug if abs(stated - share) > 0.08 else right)(
    f"in the worst band, {rows} answers are given {stated:.0%}, and {share:.0%} are right"
)
