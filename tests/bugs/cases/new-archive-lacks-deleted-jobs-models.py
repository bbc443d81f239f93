"""Jobs are archived and deleted. `policy --archive` then names a new archive, in a folder or in a
bucket, while the former one is away or has a damaged model.

Right (AR2): the new archive gets every model and parent, and a name keeps its meaning. `policy`
lists the former archive, and says what is wrong, until that is so."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth, until
from buckets_bed import Store

old, last, rows, store = SCRATCH / "old", SCRATCH / "last", synth(), Store()
Cluster(2, "--archive", old)
run("train", rows, "--epochs", 4, "--out", "parent")
jobs = [
    ask("submit", rows, "--epochs", epochs, "--name", "shop", "--wait", *start)
    for epochs, start in [(1, []), (2, []), (3, ["--warm-start", "parent"])]
]
run("delete", jobs[2]["job"])
run("delete", jobs[0]["job"])
run("delete", jobs[1]["job"])
shutil.rmtree("parent")


def models(archive: Path) -> dict[Path, bytes]:
    return {it.relative_to(archive): it.read_bytes() for it in archive.glob("*/*/checksums.b3")}


def former() -> list[dict[str, str]]:
    return list(ask("policy").get("former_archives", []))


def await_error(words: str) -> None:
    if not until(lambda: any(words in (it["error"] or "") for it in former()), 60):
        bug(f"the policy does not say `{words}`: {former()}")


def await_move() -> None:
    until(lambda: not former(), 90) or bug(f"the move has not ended: {former()}")


def meaning() -> str | int | None:
    """Returns the fingerprint that the name stands for, or else the command's status."""
    call = attempt("evaluate", "shop", rows, "--json")
    return call.json["fingerprint"] if call.status == 0 else call.status


expected, newest = models(old), jobs[2]["fingerprint"]
meaning() == newest or no_case(f"at first the name gives {meaning()}")
len(expected) == 4 or no_case(f"the old archive has {list(expected)}")

damaged = Path(jobs[2]["archive_address"], "manifest.json")
manifest = damaged.read_bytes()
damaged.write_bytes(manifest[:-9])
old.rename("away")
run("policy", "--archive", "s3://shop/next")
await_error("mount it")
meaning() == 1 or bug(f"while the former archive is away, the name gives {meaning()}")
Path("away").rename(old)
await_error(damaged.parent.name)
until(lambda: store.keys(f"next/shop/{Path(jobs[1]['archive_address']).name}/"), 60)
meaning() == 1 or bug(f"while its model is damaged, the name gives {meaning()}")
damaged.write_bytes(manifest)
meaning() == newest or bug(f"during the move the name gives {meaning()}")
await_move()

run("policy", "--archive", last)
await_move()
if models(last) != expected or models(old) != expected:
    bug(f"the last archive has {list(models(last))}, and the first had {list(expected)}")
notes = [{it.name for it in archive.glob("shop/.history/*")} for archive in (old, last)]
notes[0] <= notes[1] or bug(f"the last archive lacks the notes {notes[0] - notes[1]}")
shutil.rmtree(old)
meaning() == newest or bug(f"after the move the name gives {meaning()}")
child = last / Path(jobs[2]["archive_address"]).relative_to(old)
if (audit := attempt("audit", child, rows)).status != 0:
    bug(f"the deleted warm start cannot be audited: {audit.said}")

shutil.move(last, old)
run("policy", "--archive", old)
await_error("--forget-archive")
run("policy", "--forget-archive", last)
await_move()
meaning() == newest or bug(f"after the folder was renamed, the name gives {meaning()}")

shutil.rmtree(old)
run("policy", "--archive", SCRATCH / "empty")
await_error("--forget-archive")
if ask("policy", "--forget-archive", old)["former_archives"]:
    bug("an archive that has gone cannot be forgotten")
right("each new archive has every model")
