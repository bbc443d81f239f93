"""`predict --shared` is given CSV files, of which the last has one text of 20 MB. The nodes have
64 MiB.

Right: an admitted job answers every row, or else the job is refused without being admitted."""

import random

from admission_bed import REFUSED, made_up_words
from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right

random.seed(1)
vocabulary = made_up_words(500, 6)


def write(path, rows, words):
    texts = (" ".join(random.choices(vocabulary, k=words)) for _ in range(rows))
    path.write_text("label,text\n" + "".join(f"c{n % 5},{it}\n" for n, it in enumerate(texts)))


def predict(out):
    return attempt("predict", 1, SCRATCH / "rows", "--shared", "--out", SCRATCH / out)


write(SCRATCH / "train.csv", 2000, 20)
(SCRATCH / "rows").mkdir()
write(SCRATCH / "rows/part-0.csv", 3000, 20)
cluster = Cluster(3, "--set", "etcd-lease=10s", memory="64MiB")
ask("submit", "train.csv", "--wait")
if (call := predict("control")).status != 0:
    no_case(f"the control, without the long line, ended with {call.status}: {call.said}")
write(SCRATCH / "rows/part-1.csv", 1, 3_000_000)
call = predict("answers")
if call.status == 0:
    right("every row was answered")
if call.status == REFUSED and not cluster.job(3).get("admitted", True):
    right("the job was refused without being admitted")
bug(f"the job was admitted, and then ended with {call.status}: {call.said}")
