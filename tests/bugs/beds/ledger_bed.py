"""Drawn rows, the processor time of a command, and the processes of a `run`."""

import csv
import os
import random
import subprocess
import threading
import time

from bed import ROTAMAX, SCRATCH, no_case, on_exit, run, until


def write_csv(path, header, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return path


def titles(seed, count, kinds, clarity, words=5):
    """(kind, title) pairs. Each word is its own kind's with the chance `clarity`."""
    draw = random.Random(seed)

    def word(kind):
        return f"w{kind if draw.random() < clarity else draw.randrange(kinds)}q{draw.randrange(30)}"

    return [
        (kind, " ".join(word(kind) for _ in range(words)))
        for kind in draw.choices(range(kinds), k=count)
    ]


def answers(model, rows, *options):
    """The rows of `predict`'s table."""
    run("predict", model, rows, "--threads", 1, "--out", "answers.csv", *options)
    with open("answers.csv", newline="") as file:
        return list(csv.DictReader(file))


def processor_seconds(*words, most):
    """What `rotamax WORDS` takes, which a busy machine hardly changes. It is stopped at `most`."""
    process = subprocess.Popen(
        [ROTAMAX, *map(str, words)], stdout=subprocess.DEVNULL, stderr=open("stderr", "w")
    )
    while True:
        pid, status, usage = os.wait4(process.pid, os.WNOHANG)
        if pid:
            if status:
                no_case(f"`{words[0]}` failed: {open('stderr').read()[-300:]}")
            return usage.ru_utime + usage.ru_stime
        fields = open(f"/proc/{process.pid}/stat").read().rpartition(")")[2].split()
        if (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK") > most:
            process.kill()
            process.wait()
            return most
        time.sleep(0.05)


def start_run(count, name, *words):
    """Starts `rotamax run WORDS` on `count` processes, which log to NAME-N.log."""
    processes = []
    for number in range(count):
        command = [
            ROTAMAX,
            "run",
            *words,
            "--nodes",
            count,
            "--threads",
            1,
            "--listen",
            "127.0.0.1:0",
            "--dir",
            SCRATCH,
        ]
        with open(f"{name}-{number}.log", "w") as log:
            processes.append(
                subprocess.Popen(
                    [str(it).replace("{n}", str(number)) for it in command], stdout=log, stderr=log
                )
            )
        on_exit(processes[-1].kill)
    return processes


def statuses(processes, seconds):
    """Their exit statuses. One that has not ended in time is killed, and has None."""
    until(lambda: None not in [it.poll() for it in processes], seconds)
    found = [it.poll() for it in processes]
    for it in processes:
        it.kill()
        it.wait()
    return found


class Link:
    """Lets bytes through at one rate, which all who use it share."""

    def __init__(self, bytes_per_second):
        self.rate, self.free_at, self.lock = bytes_per_second, 0, threading.Lock()

    def carry(self, count):
        with self.lock:
            self.free_at = due = max(self.free_at, time.time() - 0.05) + count / self.rate
        time.sleep(max(0, due - time.time()))


def uneven_titles(seed, count, kinds, clarity, words):
    """Like `titles`, but a few kinds have most of the rows."""
    draw = random.Random(seed)

    def word(kind):
        return f"w{kind if draw.random() < clarity else draw.randrange(kinds)}q{draw.randrange(30)}"

    drawn = draw.choices(range(kinds), [1 / (it + 5) for it in range(kinds)], k=count)
    return [(kind, " ".join(word(kind) for _ in range(words))) for kind in drawn]
