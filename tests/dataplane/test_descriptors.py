import os
import subprocess
import sys

import pytest

from guildhall.dataplane.descriptors import get_sharing_domain

# The process prints its domain, and then its result of opening a descriptor of each pid that it reads.
PROGRAM = """
import ctypes, os, sys
from guildhall.dataplane.descriptors import get_sharing_domain
os.setgid(int(sys.argv[1]))
os.setuid(int(sys.argv[2]))
# PR_SET_DUMPABLE, which the execve after a service manager's setuid would restore.
ctypes.CDLL(None).prctl(4, 1, 0, 0, 0)
print(get_sharing_domain(), flush=True)
for line in sys.stdin:
    print(os.path.exists(f"/proc/{int(line)}/fd/0"), flush=True)
"""


def start_process(group_id, user_id):
    command = [sys.executable, "-c", PROGRAM, str(group_id), str(user_id)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def test_child_process_has_the_same_domain():
    with start_process(os.getgid(), os.getuid()) as process:
        assert process.stdout.readline().strip() == get_sharing_domain()


@pytest.mark.skipif(os.getuid() != 0, reason="setgid and setuid require root")
@pytest.mark.parametrize(
    ("group_id", "user_id", "is_shared"), [(1000, 1000, True), (1001, 1000, False), (1000, 1001, False)]
)
def test_domains_are_equal_only_if_descriptors_can_be_opened(group_id, user_id, is_shared):
    with start_process(1000, 1000) as first, start_process(group_id, user_id) as second:
        has_equal_domain = first.stdout.readline() == second.stdout.readline()
        print(second.pid, file=first.stdin, flush=True)
        can_open = first.stdout.readline() == "True\n"

    assert has_equal_domain == is_shared
    assert can_open or not is_shared
