"""Weeks for the function `retrain` of the weekly script."""

import os
import shutil

import rotamax
from bed import no_case, run
from clients_bed import listings, retrain

NAMES = {0: "Cups", 1: "Beakers", 2: "Jugs", 11: "Garden > Rakes"}


def week(number):
    listings(f"week-{number}/train/rows.csv", 4000, number, NAMES)
    listings(f"week-{number}/test.csv", 2000, 100 + number, NAMES)
    shutil.copy(f"week-{number}/test.csv", f"week-{number}/unlabelled.csv")
    return f"week-{number}"


def passes(*arguments):
    if (done := retrain(*arguments)).returncode:
        no_case(f"set-up: retrain {arguments} ended with {done.returncode}: {done.stderr[-300:]}")


def served():
    return rotamax.Model.load("models")


def roll_back():
    run("rollback", "models")


def work_in(folder):
    os.mkdir(folder)
    os.chdir(folder)


def start_warm():
    """Adds to each later submission what docs/weekly.md gives for a warm start."""
    os.environ["WEEKLY_OPTIONS"] = '--warm-start "$STORE"'
