"""guildhall simulate"""

import functools
import json
import logging
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated

import typer

from guildhall.system.limits import count_available_cores
from guildhall.system.runtime import exit_with_parent
from guildhall.testing.simulator.loop import add_process_name
from guildhall.testing.simulator.occurrences import Occurrence, Occurrences

app = typer.Typer(add_completion=False)


@app.command()
def run_simulations(
    seeds: Annotated[int, typer.Option(min=1, max=1_000_000, help="The number of seeds to run.")] = 100,
    first_seed: Annotated[int, typer.Option(min=0, help="The first of the consecutive seeds.")] = 0,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    is_protected: Annotated[
        bool, typer.Option("--protected", help="Add protected members and a custodian.")
    ] = False,
    has_projections: Annotated[
        bool, typer.Option("--projected", help="Let members also hold projected rules.")
    ] = False,
    verbose: Annotated[bool, typer.Option("--verbose", help="Log faults and the roles' messages.")] = False,
) -> None:
    """Run seeded fault simulations of a cluster. Prints a JSON summary; exits with 1 after a violation."""
    # The simulator imports PyTorch, which would delay every other command.
    from guildhall.testing.simulator.faults import PAIRS, SHARE_PAIRS, Coverage
    from guildhall.testing.simulator.run import run_protected_seed, run_seed

    coverage: Coverage = Counter()
    occurrences: Occurrences = Counter()
    pairs = [*PAIRS, *SHARE_PAIRS] if is_protected else [*PAIRS]
    failed_seeds = []
    step_count = 0
    run = functools.partial(run_protected_seed if is_protected else run_seed, has_projections=has_projections)
    process_count = min(seeds, processes or count_available_cores())
    with ProcessPoolExecutor(process_count, initializer=_configure_process, initargs=(verbose,)) as executor:
        for result in executor.map(run, range(first_seed, first_seed + seeds)):
            coverage += result.coverage
            occurrences += result.occurrences
            step_count += result.step_count
            if result.violation:
                failed_seeds.append(result.seed)
                typer.echo(
                    f"seed={result.seed} at {result.virtual_seconds:.3f} s: {result.violation}", err=True
                )
    summary = {
        "seed_count": seeds,
        "failed_seeds": failed_seeds,
        "committed_step_count": step_count,
        "fault_count": coverage.total(),
        "pair_count": len(pairs),
        "covered_pair_count": len(coverage),
        "min_faults_per_pair": min(coverage[pair] for pair in pairs),
        "occurrences": {each.name.lower(): occurrences[each] for each in Occurrence},
    }
    typer.echo(json.dumps(summary))
    raise typer.Exit(1 if failed_seeds else 0)


def _configure_process(verbose: bool) -> None:
    exit_with_parent()
    handler = logging.StreamHandler()
    handler.addFilter(add_process_name)
    handler.setLevel(logging.INFO if verbose else logging.CRITICAL)
    # The simulator inspects the workers' errors even if they are not printed.
    level = logging.INFO if verbose else logging.ERROR
    logging.basicConfig(level=level, format="%(created)8.3f %(processName)s: %(message)s", handlers=[handler])
