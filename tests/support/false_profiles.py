"""A main_module whose workers state another profile than the pinned one while a file asks for it."""

import contextlib
import sys
from pathlib import Path
from unittest import mock

import msgspec

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.cli.main import main
from guildhall.system.runtime import limit_thread_counts


def get_claim_path(cluster_directory, member_id):
    return cluster_directory / f"{member_id}.claim"


def modify_worker(cluster_directory):
    limit_thread_counts()
    from guildhall.worker import visits

    def create_claim(*fields):
        claim = ClaimedProfile(*fields)
        path = get_claim_path(cluster_directory, claim.signed_profile.decode_statement().member_id)
        with contextlib.suppress(FileNotFoundError):
            return msgspec.json.decode(path.read_bytes(), type=ClaimedProfile)
        return claim

    mock.patch.object(visits, "ClaimedProfile", create_claim).start()


if __name__ == "__main__":
    if sys.argv[1] == "worker":
        modify_worker(Path(sys.argv[-1]).parent.parent)
    main()
