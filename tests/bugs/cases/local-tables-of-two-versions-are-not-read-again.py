"""With `--local-parts`, each machine has a Delta table of its own at one path, and one of them has
a later commit with a deletion vector. The nodes lose their objects. Right: the unchanged tables are
read again, and the job gives the model of `train`."""

import base64
import json
import struct

from deltalake import write_deltalake
from pyroaring import BitMap64

from bed import ask, bug, no_case, right, until
from core_bed import DATA, Machines, fingerprint
from lakes_bed import listings

OPTIONS = "--label-column", "label", "--text-column", "text", "--ngrams", 1, "--epochs", 150
DIGITS, SMALL = "0123456789", "abcdefghijklmnopqrstuvwxyz"
TO_Z85 = str.maketrans(
    DIGITS + SMALL.upper() + SMALL + "!#$%&()*+-;<=>?@^_`{|}~",
    DIGITS + SMALL + SMALL.upper() + ".-:+=^!/*?&<>()[]{}@%$#",
)
cluster = Machines(3)


def delete_rows(table, rows):
    actions = map(json.loads, (table / f"_delta_log/{0:020}.json").read_text().splitlines())
    file = next(it["add"] for it in actions if "add" in it)
    vector = struct.pack("<I", 1681511377) + BitMap64(rows).serialize()
    about = {
        "storageType": "i",
        "pathOrInlineDv": base64.b85encode(vector, pad=True).decode().translate(TO_Z85),
        "sizeInBytes": len(vector),
        "cardinality": len(rows),
    }
    protocol = {
        "minReaderVersion": 3,
        "minWriterVersion": 7,
        "readerFeatures": ["deletionVectors"],
        "writerFeatures": ["deletionVectors"],
    }
    commit = {"protocol": protocol}, {"remove": file}, {"add": file | {"deletionVector": about}}
    (table / f"_delta_log/{1:020}.json").write_text("".join(f"{json.dumps(it)}\n" for it in commit))


def trouble(name, with_deletions):
    for place, node in enumerate(cluster.nodes):
        write_deltalake(cluster.own(node) / name, listings(place * 1000, place * 1000 + 1000))
    for node in with_deletions:
        delete_rows(cluster.own(node) / name, range(0, 900, 2))
    expected = fingerprint(*[cluster.own(node) / name for node in cluster.nodes], *OPTIONS)
    job = ask("submit", DATA / name, "--local-parts", 3, *OPTIONS)["job"]
    until(lambda: cluster.job(job).get("committed_epoch"), 60) or no_case("no epoch ended")
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        for path in cluster.dir(node).glob("objects/*"):
            path.unlink()
        cluster.start(node)
    cluster.wait_for(*cluster.nodes)
    view = cluster.ended(job, 90)
    if (view.get("state"), view.get("fingerprint")) != ("done", expected):
        return f"the job is {view.get('state')}: {(view.get('error') or {}).get('message')}"


if found := trouble("control", cluster.nodes):
    no_case(f"with all the tables at one version, {found}")
if found := trouble("case", cluster.nodes[:1]):
    bug(f"no file has changed, and {found}")
right("the tables were read again")
