"""Runs the scenarios against real clusters, and prints a verdict for each promise. Exits 0 only if all held."""

import argparse
import asyncio
import gc
import multiprocessing
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .broker import fetch_jars
from .cluster import LAUNCHER
from .judge import examine_the_forgotten
from .judge.evidence import Evidence
from .judge.restores import without_the_forgotten
from .judge.verdicts import PROMISES
from .record import Record, read_facts, read_ledgers
from .report import Outcome, examine_and_count, outcome_of, print_report
from .scenarios import LANES
from .trial import Scenario, conduct

# A cluster has ports from +0, +99 and +198, and its proxy from +20. The third lane has no proxy, and fits in the gaps.
LANE_PORTS = (0, 200, 60, 400, 600)
CLUSTER_PORTS = 200


def parse_options() -> argparse.Namespace:
    names = [scenario.name for lane in LANES for scenario in lane]
    parser = argparse.ArgumentParser(prog="tests/outside/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="picks the orders and the faults (default 1)")
    parser.add_argument("--port", type=int, default=29000, help="the first of 800 free ports (default 29000)")
    parser.add_argument("--dir", type=Path, help="a new folder for the evidence (default: a temporary one)")
    parser.add_argument("--only", nargs="+", choices=names, default=names, help="run only these scenarios")
    parser.add_argument(
        "--larkspur", type=Path, default=LAUNCHER, help="the launcher of the build to check (default: this checkout's)"
    )
    parser.add_argument("--side-by-side", action="store_true", help="run all at once, with 200 ports and 4 cores each")
    parser.add_argument("--judge", action="store_true", help="start nothing, and judge the evidence in --dir again")
    options = parser.parse_args()
    if options.judge and not options.dir:
        parser.error("--judge needs --dir")
    if options.dir and options.dir.exists() and not options.judge:
        parser.error(f"{options.dir} exists; name a new folder")
    options.dir = (options.dir or Path(tempfile.mkdtemp(prefix="larkspur-outside-"))).resolve()
    options.larkspur = options.larkspur.resolve()
    options.all = set(options.only) == set(names)
    return options


def run_lane(lane: list[Scenario], port: int, options: argparse.Namespace) -> list[Outcome | None]:
    gc.set_threshold(100_000)  # a collection would count as the cluster's stall
    return [run_trial(scenario, port, options) for scenario in lane]


def run_trial(scenario: Scenario, port: int, options: argparse.Namespace) -> Outcome | None:
    folder, began = options.dir / scenario.name, time.monotonic()
    try:
        if not options.judge:
            folder.mkdir(parents=True)
            trial = conduct(scenario, folder, port, options.seed, options.larkspur)
            asyncio.run(asyncio.wait_for(trial, scenario.limit_s))
        whole = Record.of(read_facts(folder), read_ledgers(folder))
        record = without_the_forgotten(whole)
        verdicts = examine_and_count(Evidence(record))
        examine_the_forgotten(whole, verdicts)
        outcome = outcome_of(folder, record, verdicts, scenario.promises)
    except Exception:
        print(f"{scenario.name}: DID NOT FINISH\n{traceback.format_exc()}", file=sys.stderr)
        return None
    broken = list(outcome.verdicts.broken)
    if not broken:
        shutil.rmtree(folder / "cluster" / "data", ignore_errors=True)
    verdict = f"broke {', '.join(broken)}; see {folder / 'broken.txt'}" if broken else "all held"
    print(f"{scenario.name}: {verdict} ({time.monotonic() - began:.0f} s)", file=sys.stderr)
    return outcome


def main() -> bool:
    options = parse_options()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if not options.judge:
        subprocess.run(
            [options.larkspur, "--help"], check=True, stdout=subprocess.DEVNULL
        )  # builds once, for all lanes
        if any(scenario.feed and scenario.name in options.only for lane in LANES for scenario in lane):
            fetch_jars()
    print(f"Seed {options.seed}; evidence in {options.dir}", file=sys.stderr)
    lanes = [[scenario for scenario in lane if scenario.name in options.only] for lane in LANES]
    ports = LANE_PORTS
    if options.side_by_side:
        lanes = [[scenario] for lane in lanes for scenario in lane]
        ports = range(0, CLUSTER_PORTS * len(lanes), CLUSTER_PORTS)
    with ProcessPoolExecutor(len(lanes), multiprocessing.get_context("fork")) as pool:
        runs = [
            pool.submit(run_lane, lane, options.port + port, options) for port, lane in zip(ports, lanes, strict=True)
        ]
        results = [outcome for run in runs for outcome in run.result()]
    outcomes = [outcome for outcome in results if outcome]
    if outcomes:
        print_report(outcomes)
    if len(outcomes) < len(results):
        print("\nNOT PASSED: a scenario did not finish.")
        return False
    tested = all(any(outcome.verdicts.checked[promise] for outcome in outcomes) for promise in PROMISES)
    return (tested or not options.all) and not any(outcome.verdicts.broken for outcome in outcomes)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
