"""Known as Two different words of the data have the same 64-bit key. They become one feature, which
is named after whichever is read first. So the same rows in another order give another fingerprint,
and the first model fails its audit on them.

Right: the order of the rows changes nothing."""

from bed import ask, attempt, bug, no_case, right
from data_bed import texts, write


def models(first, second):
    rows = [("mug", f"{first} k0w1")] * 3 + texts(500) + [("sock", f"{second} k3w1")] * 3
    files = (
        write("forward.txt", rows, separator="\t"),
        write("backward.txt", rows[::-1], separator="\t"),
    )
    return [
        ask("train", file, "--ngrams", 1, "--epochs", 2, "--threads", 1, "--out", file.stem)[
            "fingerprint"
        ][:8]
        for file in files
    ]


if len(set(models("fjhndpjnjncclhej", "kmncgnbnpfjbhhbk"))) != 1:
    no_case("the control, in which the two words have different keys, gives two models")
forward, backward = models("fjhndpjnjncclhej", "kmncgnbnpfjbhhbj")
if forward != backward:
    bug(
        f"the two orders give {forward} and {backward}, and the audit ends with status"
        f" {attempt('audit', 'forward', 'backward.txt').status}"
    )
right("both orders give one model")
