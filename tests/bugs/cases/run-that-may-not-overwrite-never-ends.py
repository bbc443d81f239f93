"""The machines have Google's roles Storage Object Creator and Viewer. Without the right to delete,
Google also refuses to overwrite, so the leader's lease could never be renewed.

Right: the state is refused at the start, with the right's name. A run that may overwrite and not
delete, as is possible in S3, writes its model."""

from bed import bug, isolate, no_case, right, synth
from google_bed import Google, error
from run_bed import have_ended, start

isolate()
store = Google()
store.put_folder(synth(), "week")


def run_at(name, may_overwrite):
    def trouble(request):
        overwrites = (
            request.command == "PUT"
            and request.key in store.objects
            and request.headers["x-goog-if-generation-match"] != "0"
        )
        if "uploadId" not in request.query and (
            request.command == "DELETE" or (overwrites and not may_overwrite)
        ):
            return error(403, "AccessDenied", "the caller lacks a right")

    store.trouble = trouble
    places = "--state", f"gs://shop/{name}/state", "--out", f"gs://shop/{name}/model"
    machines = start(3, ["gs://shop/week", *places, "--nodes", 3], memory="256MiB")
    have_ended(machines, 200)
    return [it.status for it in machines], machines[0].said


statuses, said = run_at("control", True)
if statuses != [0] * 3:
    no_case(f"control: the machines ended with {statuses}: {said}")
statuses, said = run_at("week-1", False)
verdict = right if statuses == [2] * 3 and "storage.objects.delete" in said else bug
verdict(f"the machines ended with {statuses}: {said}")
