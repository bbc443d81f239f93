"""An admitted job ends well, also if its long rows all belong to classes whose labels sort
together. Here 40 classes of books have long texts, and 1,000 other classes have short titles. A
refusal before admission is also right."""

# May not show: its ten small nodes have a time limit.

import random

from bed import SCRATCH, Cluster, attempt, bug, isolate, no_case, right

isolate()
draw = random.Random(1)
words = ["".join(draw.choices("abcdefghijklmnopqrstuvwxyz", k=5)) for _ in range(4000)]
rows = [
    (f"{draw.randrange(1000):03} goods", " ".join(draw.choices(words, k=2))) for _ in range(800_000)
]
rows += [(book % 40, " ".join(draw.sample(words, 2000))) for book in range(40 * 128)]
draw.shuffle(rows)


def submit(name, label_of_book):
    data = SCRATCH / f"{name}.tsv"
    data.write_text(
        "".join(
            f"{label if isinstance(label, str) else label_of_book(label)}\t{text}\n"
            for label, text in rows
        )
    )
    call = attempt(
        "submit",
        data,
        "--shared",
        "--format",
        "tsv",
        "--ngrams",
        1,
        "--epochs",
        1,
        "--name",
        name,
        "--wait",
        timeout=240,
    )
    return call, cluster.job(name)


cluster = Cluster(10, memory="88MiB")
control, _ = submit("apart", lambda book: f"{25 * book:03} books")
if control.status != 0:
    no_case(
        f"with the books' labels spread among the others, the job ended with "
        f"{control.status}: {control.said}"
    )
call, job = submit("together", lambda book: f"books {book}")
if call.status == 0:
    right("the job ended well")
if call.status == 3 and not job.get("admitted"):
    right(f"the job was refused: {call.said}")
bug(
    f"the job was {'' if job.get('admitted') else 'not '}admitted, and is {job.get('state')} "
    f"with status {call.status}, though "
    f"the same rows trained with the books' labels spread among the others: {call.said}"
)
