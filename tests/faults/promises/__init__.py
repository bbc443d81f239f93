"""Checks the promises of ../PROMISES.md, under several users' mixed load and random faults.

`load` has the users, and `rounds` has the faults. `profiles` combines the two. `checks` adds to the
checks that every scenario has, and `command` runs the profiles and prints the verdicts.
"""

from .command import add_commands

__all__ = ["add_commands"]
