"""On a table of a brand and two numbers, the `mean_probability` that `predict` reports is about the
share that is right, with 300 classes as with 60. Each brand sells five classes. The rows are whole,
and the test rows are drawn like the training rows."""

from bed import ask, bug, no_case, right, run
from user_bed import np, pd


def stated_and_right(classes):
    rng = np.random.default_rng(0)
    kinds = rng.integers(classes, size=70_000)
    table = pd.DataFrame(
        {
            "label": [f"k{it}" for it in kinds],
            "brand": [f"b{it}" for it in (kinds + rng.integers(5, size=len(kinds))) % classes],
            "price": np.exp(4 * kinds / classes + rng.normal(size=len(kinds))).round(2),
            "year": 2000 + kinds % 7 + rng.integers(5, size=len(kinds)),
        }
    )
    table[:60_000].to_csv("train.csv", index=False)
    table[60_000:].to_csv("test.csv", index=False)
    run(
        "train",
        "train.csv",
        *"--category-column brand --number-column price --number-column year "
        "--out model --threads 3".split(),
    )
    return ask("predict", "model", "test.csv", "--out", "answers.csv")["mean_probability"], ask(
        "evaluate", "model", "test.csv"
    )["top1"]


few = stated_and_right(60)
if abs(few[0] - few[1]) > 0.06:
    no_case(f"with 60 classes it states {few[0]:.0%} and is right in {few[1]:.0%}")
stated, share = stated_and_right(300)
(bug if abs(stated - share) > 0.06 else right)(
    f"with 300 classes it states {stated:.0%} and is right in {share:.0%}; with 60 it states "
    f"{few[0]:.0%} and is right in {few[1]:.0%}"
)
