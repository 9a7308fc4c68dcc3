"""Stops a host's processes at a newline or end of file on standard input, so also if its owner is killed.

Usage: python -m guildhall.cluster.watchdog DIRECTORY
"""

import sys
from pathlib import Path

from guildhall.cluster.host import Host

if __name__ == "__main__":
    host = Host(Path(sys.argv[1]))
    sys.stdin.readline()
    host.stop()
