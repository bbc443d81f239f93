"""Each export replaces the last, so the archived jobs' rows must stay. They count towards the
quota (US5), and deleting the jobs makes room again."""

from bed import bug, no_case, right, run
from quota_bed import QUOTA, WEEKS, retrain, used_by

jobs = []
for week in WEEKS:
    if not (job := retrain("export", week)):
        break
    jobs.append(job)
else:
    bug(f"all {len(jobs)} jobs were admitted, although their rows stay and are over the quota")
len(jobs) > 1 or no_case("the quota has no room for two jobs")
if used_by("ann") > QUOTA:
    bug(f"Ann keeps {used_by('ann')} bytes, and her quota is {QUOTA}")
for job in jobs:
    run("delete", job)
retrain("export", 99) or bug("a job is refused although the others have been deleted")
right(f"the job after the first {len(jobs)} was refused")
