"""What happens to a run's machines. Each fault leaves as many of them as it found."""

import math
import re
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from .fleet import Fleet, Machine
from .places import Bucket

_BACKUPS = "state/records/backups"


def _kill(machines: list[Machine]) -> None:
    for machine in machines:
        machine.send(SIGKILL)
    for machine in machines:
        machine.wait()


def _replace(fleet: Fleet, machines: list[Machine]) -> None:
    _kill(machines)
    for machine in machines:
        machine.destroy_disk()
    fleet.start(len(machines))


def _a_third(fleet: Fleet) -> list[Machine]:
    return fleet.rng.sample(fleet.running(), math.ceil(len(fleet.running()) / 3))


def leader_is_replaced(fleet: Fleet) -> None:
    _replace(fleet, [fleet.leader()])


def a_third_is_replaced(fleet: Fleet) -> None:
    _replace(fleet, _a_third(fleet))


def all_are_replaced(fleet: Fleet) -> None:
    _replace(fleet, fleet.running())


def all_start_again(fleet: Fleet) -> None:
    """They keep their disks."""
    _kill(machines := fleet.running())
    for machine in machines:
        fleet.start_again(machine)


def leader_loses_power(fleet: Fleet) -> None:
    """It never wakes, so none of its connections is closed."""
    (leader := fleet.leader()).send(SIGSTOP)
    fleet.await_that("it has stopped", leader.is_paused)
    leader.destroy_disk()
    fleet.start(1)


def _pause(fleet: Fleet, machines: list[Machine]) -> None:
    for machine in machines:
        machine.send(SIGSTOP)
    # One commit may have been on its way.
    fleet.expect_commits("while machines are paused", 2)
    for machine in machines:
        machine.send(SIGCONT)


def leader_is_paused(fleet: Fleet) -> None:
    _pause(fleet, [fleet.leader()])


def a_third_is_paused(fleet: Fleet) -> None:
    _pause(fleet, _a_third(fleet))


def all_are_paused_and_others_come(fleet: Fleet) -> None:
    """The former machines wake, with their old disks, beside those that took their place."""
    for machine in (former := fleet.running()):
        machine.send(SIGSTOP)
    fleet.start(len(former))
    fleet.expect_commits("by the new machines", 2)
    for machine in former:
        machine.send(SIGCONT)
    fleet.expect_commits("by all together")
    _kill(former)
    for machine in former:
        machine.destroy_disk()


def _reclaim(fleet: Fleet, machines: list[Machine]) -> list[Machine]:
    """Returns the machines that take their place."""
    are_all = machines == fleet.running()
    for machine in machines:
        machine.send(SIGTERM)
    for machine in machines:
        machine.wait()
        # When all go, none can take another's copies.
        machine.destroy_disk(was_drained=not are_all)
    return fleet.start(len(machines))


def a_third_is_reclaimed(fleet: Fleet) -> None:
    _reclaim(fleet, _a_third(fleet))


def all_are_reclaimed(fleet: Fleet) -> None:
    machines = _reclaim(fleet, fleet.running())
    fleet.expect_commits("after all were reclaimed")
    has_repeated = any(re.search(r"rebuilding \d+ class blocks", it.log()) for it in machines)
    fleet.recorder.add("expect", that="no epoch is repeated after SIGTERM", ok=not has_repeated)


def all_are_replaced_and_backups_are_damaged(fleet: Fleet) -> None:
    """A third of the backups get a flipped bit, and a third are cut short."""
    _kill(machines := fleet.running())
    fleet.recorder.add("fault", fault="backups are damaged", victims=[])
    for name in (f"{_BACKUPS}/{it}" for it in fleet.place.names(_BACKUPS)):
        if contents := fleet.place.read(name):
            at = fleet.rng.randrange(len(contents))
            flipped = contents[:at] + bytes([contents[at] ^ 1]) + contents[at + 1 :]
            fleet.place.write(name, fleet.rng.choice([contents, flipped, contents[:at]]))
    _replace(fleet, machines)


def all_are_replaced_and_then_one_in_ingest(fleet: Fleet) -> None:
    """The second loss comes with one of the steps by which the new machines read the data."""
    all_are_replaced(fleet)
    machines, commits, tasks = fleet.running(), fleet.state.commits, fleet.rng.randint(1, 30)

    def workers() -> list[str]:
        return re.findall(r"starting step \w+ on (\S+)", "".join(it.log() for it in machines))

    fleet.await_that(
        "the data is read again",
        lambda: len(workers()) >= tasks or fleet.state.commits > commits + 1,
    )
    worker = [it for it in machines if it.name in workers()[-1:]]
    _replace(fleet, [fleet.rng.choice([fleet.leader(), *worker])])


def the_bucket_fails(fleet: Fleet) -> None:
    """It fails some requests, and then all of them for longer than a leader's lease."""
    assert isinstance(fleet.place, Bucket)
    for share, seconds in (0.2, 3), (1.0, 8), (0.2, 3):
        fleet.recorder.add("fault", fault=f"the bucket fails {share:.0%}", victims=[])
        before, fleet.place.gateway.failing = fleet.place.gateway.failing, share
        time.sleep(seconds)
        fleet.place.gateway.failing = before


def the_data_changes(fleet: Fleet) -> None:
    """A file loses its last row."""
    name = f"data/{fleet.rng.choice(fleet.place.names('data'))}"
    fleet.recorder.add("fault", fault="the data changes", victims=[])
    fleet.place.write(name, b"".join(fleet.place.read(name).splitlines(keepends=True)[:-1]))


def a_label_gets_a_name(fleet: Fleet) -> None:
    """The file of `--label-names` is an input too."""
    fleet.recorder.add("fault", fault="the data changes", victims=[])
    fleet.place.write("names.csv", fleet.place.read("names.csv") + b"Sky > Lenses,Lenses\n")


def _writer(fleet: Fleet) -> Machine:
    machines = fleet.running()

    def find() -> Machine | None:
        return next((it for it in machines if "writing the model" in it.log()), None)

    writer = fleet.await_that("the model is written", find)
    time.sleep(fleet.rng.uniform(0, 0.02))
    return writer


def writer_is_replaced(fleet: Fleet) -> None:
    """This fault and the next two come as the model is written, so they must be the last."""
    _replace(fleet, [_writer(fleet)])


def all_are_replaced_with_the_writer(fleet: Fleet) -> None:
    _writer(fleet)
    all_are_replaced(fleet)


def writer_is_paused(fleet: Fleet) -> None:
    (writer := _writer(fleet)).send(SIGSTOP)
    fleet.await_that("the run ends without its writer", fleet.state.has_result)
    writer.send(SIGCONT)


_WRITING, _READING = r"writing \d+ of the model's files", "reading back .* of the model's files"


def _rounds(fleet: Fleet) -> int:
    return sum(it.startswith("writing-") for it in fleet.place.names("state"))


def _next_sharer(fleet: Fleet, line: str, seen: dict[Machine, int]) -> Machine | None:
    """Returns a follower that logs `line` after its `seen` characters, unless the run ends."""

    def find() -> list[Machine]:
        begun = [it for it in fleet.running() if re.search(line, it.log()[seen.get(it, 0) :])]
        return [it for it in begun if it.name != fleet.state.leader()]

    fleet.await_that("a share is begun", lambda: find() or fleet.state.has_result())
    return next(iter(find()), None)


def _await_next_round(fleet: Fleet, rounds: int) -> dict[Machine, int]:
    """Returns how long the logs were just before it."""
    seen: dict[Machine, int] = {}

    def has_come() -> bool:
        lengths = {it: len(it.log()) for it in fleet.running()}
        if _rounds(fleet) > rounds or fleet.state.has_result():
            return True
        seen.update(lengths)
        return False

    fleet.await_that("the next round begins", has_come)
    return seen


def each_attempt_at_the_model_is_broken(fleet: Fleet) -> None:
    """As the model's files are shared out, a follower or the leader is paused or replaced.

    In a bucket, some of that comes as stretches are read back. A paused machine wakes during the
    next attempt, except that the last one sleeps past the end.
    """
    late = _READING if isinstance(fleet.place, Bucket) else _WRITING
    faults = [(False, it, _WRITING) for it in (False, True)]
    faults += zip((True, True), (False, True), fleet.rng.sample([_WRITING, late], 2), strict=True)
    seen: dict[Machine, int] = {}
    asleep: list[Machine] = []
    for is_leader, is_paused, line in [*fleet.rng.sample(faults, 4), (False, True, late)]:
        if not (sharer := _next_sharer(fleet, line, seen)):
            break
        time.sleep(fleet.rng.uniform(0, 0.02))
        leaders = [it for it in fleet.running() if is_leader and it.name == fleet.state.leader()]
        (victim := next(iter(leaders), sharer)).send(SIGSTOP)
        rounds = _rounds(fleet)
        while asleep:
            asleep.pop().send(SIGCONT)
        if is_paused:
            asleep.append(victim)
        else:
            _replace(fleet, [victim])
        seen = _await_next_round(fleet, rounds)
    fleet.await_that("the run ends without those that sleep", fleet.state.has_result)
    for machine in asleep:
        machine.send(SIGCONT)
    fleet.recorder.add("expect", that="the machines share the model", ok=_rounds(fleet) > 0)
