"""An admitted --local-parts job loses a machine, and waits for it. The operator then copies that
machine's file to another. In the control a follower is lost, and in the case the leader.

Right: the job goes on with the copy, and finishes with the bits that `train` gives (FA17)."""

import shutil

from bed import ask, attempt, bug, no_case, right, run, until
from core_bed import DATA, Machines, fingerprint

run("synth", "--rows", 40000, "--features", 2000, "--classes", 50, "--parts", 4, "--out", "all")
expected = fingerprint("all/train", "--epochs", 1)
cluster = Machines(4, "--link-rate", "10Mbit")  # Storing the data then takes some seconds.


def job_that_loses(lost, folder):
    for number, node in enumerate(cluster.nodes):
        (cluster.own(node) / folder).mkdir()
        shutil.copy(f"all/train/part-0000{number}.svm", cluster.own(node) / folder)
    job = ask("submit", DATA / folder, "--local-parts", 4, "--epochs", 1)["job"]
    cluster.kill(lost)
    if not until(lambda: "is down" in (cluster.job(job).get("waiting_for") or ""), 40):
        no_case(f"the job did not wait for the lost machine: {cluster.job(job)}")
    other = cluster.own(next(node for node in cluster.nodes if node != lost))
    for file in (cluster.own(lost) / folder).iterdir():
        shutil.copy(file, other / ".copy")
        (other / ".copy").rename(other / folder / file.name)
    return job, cluster.ended(job, 50)


follower = cluster.followers()[0]
job, control = job_that_loses(follower, "first")
if control.get("fingerprint") != expected:
    no_case("the control, which loses a follower, did not finish")
run("delete", job)
cluster.start(follower)
cluster.wait_for(follower)
leader = cluster.leader()
job, status = job_that_loses(leader, "second")
if status.get("fingerprint") == expected:
    right("the job went on with the copy")
forgot = attempt("cluster", "forget", leader).status
end = cluster.ended(job, 30)
bug(
    f"50 s after the copy the job is {status.get('state')}, waiting for "
    f"{status.get('waiting_for')}. After `cluster forget` (status {forgot}) it is "
    f"{end.get('state')}: {end.get('error')}"
)
