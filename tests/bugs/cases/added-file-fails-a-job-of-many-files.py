"""A job has read 16,385 plain files with --shared. Another file is added to their folder, and then
an example block and a class block lose their copies.

Right: the model is rebuilt from the job's own files, which are unchanged, as that of a job with
fewer files is."""

from bed import SCRATCH, ask, attempt, bug, no_case, right, until
from leader_bed import Bed, answers

cluster = Bed(3, memory="512MiB")


def write(folder, part):
    path = folder / f"{part:05}.svm"
    path.write_text(f"{part % 10} {part % 10 + 1}:1 {20 + part % 199}:1 {300 + part % 211}:1\n")
    return path


def problem(files):
    folder = SCRATCH / f"files-{files}"
    folder.mkdir()
    rows, *_ = [write(folder, part) for part in range(files)]
    job = ask("submit", folder, "--shared", "--epochs", 1, "--wait")["job"]
    before = answers(job, rows) or no_case("the finished model does not answer")
    write(folder, files)
    cluster.lose(cluster.example_blocks(job)[0], cluster.class_blocks(job, 1)[0])

    def is_answering():
        return attempt("predict", job, rows, timeout=10).status == 0

    until(lambda: cluster.error(job) or is_answering(), 120)
    if cluster.error(job) or answers(job, rows) != before:
        return f"the model of {files} files was not rebuilt: {cluster.error(job)}"


if found := problem(100):
    no_case(f"control: {found}")
if found := problem(16_385):
    bug(found)
right("the model was rebuilt from the job's own files")
