"""A main module whose workers use the same seeds in every epoch and step, so that two runs are comparable."""

import sys

from guildhall.cli.main import main

if __name__ == "__main__":
    if sys.argv[1] == "worker":
        from guildhall.worker import passes, plan, visits

        plan.derive_permutation_seed = lambda seed, epoch: seed
        visits.derive_visit_seed = lambda seed, step, member_index: member_index
        passes.derive_weights_seed = lambda seed, step: seed
    main()
