"""Right: on long documents whose first words name the class, the default is within 10 points of
`--terms early`, which 0.12.0 chose itself."""

import random

from bed import ask, bug, right, run
from store_bed import table

chance = random.Random(1)


def word(number):
    return "w" + "".join(chr(97 + number // 26**place % 26) for place in range(3))


def words(kind, count, share):
    return [
        word(
            3000 + kind * 20 + chance.randrange(20)
            if chance.random() < share
            else min(int(chance.paretovariate(0.3)), 2999)
        )
        for _ in range(count)
    ]


def documents(count):  # A headline, and 1.3 KB that mention all sorts of topics.
    for _ in range(count):
        kind = chance.randrange(20)
        yield {
            "label": f"c{kind}",
            "text": " ".join(
                words(kind, 5, 0.6)
                + [it for _ in range(26) for it in words(chance.randrange(20), 10, 0.15)]
            ),
        }


def top1(*options):
    run("train", "train.csv", "--out", f"model{len(options)}", "--threads", 2, *options)
    return ask("evaluate", f"model{len(options)}", "test.csv")["top1"]


table("train.csv", documents(2500)), table("test.csv", documents(1000))
default, early = top1(), top1("--terms", "early")
(bug if default < early - 0.1 else right)(
    f"top-1 is {default:.1%} by default, and {early:.1%} with --terms early"
)
