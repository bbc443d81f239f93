"""An archived model's checksums.b3 is cut after its fourth line, and the files that came later in
it have gone, weights and all. The nodes check only the files that the list still names, so `delete`
says that the model stays in the archive, and removes the only whole copy.

Right: the model is written again first, as it is if the list is whole."""

from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, synth

Cluster(3, "--archive", SCRATCH / "archive")
rows = synth()


def survives(is_list_cut):
    job = ask("submit", rows, "--epochs", 2, "--wait")
    folder = Path(job["archive_address"])
    lines = (folder / "checksums.b3").read_text().splitlines(keepends=True)
    for line in lines[4:]:
        (folder / line.split()[1]).unlink()
    if is_list_cut:
        (folder / "checksums.b3").write_text("".join(lines[:4]))
    is_deleted = attempt("delete", job["job"], timeout=40).status == 0
    return attempt("predict", folder if is_deleted else job["job"], "data/test.svm")


if (control := survives(False)).status != 0:
    no_case(f"control: {control.said}")
if (case := survives(True)).status != 0:
    bug(f"`delete` succeeded without --force, and the model is lost: {case.said}")
right("the model survived")
