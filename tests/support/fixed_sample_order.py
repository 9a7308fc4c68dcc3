"""A main module whose workers request the same samples in every epoch, so that two runs are comparable."""

import sys

from guildhall.cli.main import main

if __name__ == "__main__":
    if sys.argv[1] == "worker":
        from guildhall.worker import visits

        visits.derive_permutation_seed = lambda seed, epoch: seed
    main()
