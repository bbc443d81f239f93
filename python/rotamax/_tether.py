"""`python -m rotamax._tether PARENT MEMORY ARGUMENTS...` runs a command that dies with its parent.

It is a program of its own because a process with threads, as Ray's workers are, cannot safely run
Python between `fork` and `exec`.
"""

import ctypes
import os
import resource
import signal
import sys

from .__main__ import main

_PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    parent, memory_bytes = map(int, sys.argv[1:3])
    if ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL) or os.getppid() != parent:
        sys.exit("the process that started this one has ended")
    if memory_bytes:
        resource.setrlimit(resource.RLIMIT_DATA, (memory_bytes, memory_bytes))
    main(sys.argv[3:])
