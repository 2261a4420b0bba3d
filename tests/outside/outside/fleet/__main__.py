"""The outside check on a fleet. tests/outside/README.md says where and when to run each command."""

import argparse
import asyncio
import contextlib
import sys
from pathlib import Path

from ..record import Recorder
from ..report import print_report
from . import parts
from .conductor import Conductor, Fleet, Script, prepare


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/outside/fleet", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    preparing = commands.add_parser("prepare", help="wait for the nodes, and set the providers' latency and stock")
    conducting = commands.add_parser(
        "conduct", help="play the providers' faults and the operator, beside the recorders"
    )
    judging = commands.add_parser("judge", help="judge one recorder's folder")
    reporting = commands.add_parser("report", help="add up the judges' verdicts, and exit 0 only if all held")
    for command in (preparing, conducting):
        command.add_argument("--config", type=Path, required=True, help="the nodes' properties file")
        command.add_argument("--rate", type=int, default=25_000, help="as given to the recorders (default 25000)")
    conducting.add_argument("--dir", type=Path, required=True, help="a new folder for its record")
    conducting.add_argument("--seed", type=int, default=1)
    conducting.add_argument("--clock-error", type=float, default=0.1, help="seconds between machines (default 0.1)")
    for name, default in Script()._asdict().items():
        flag = f"--{name.replace('_', '-')}"
        conducting.add_argument(flag, type=float, default=default, help=f"seconds after the start (default {default})")
    for command in (judging, reporting):
        command.add_argument("--conducted", type=Path, required=True, help="a copy of the conductor's folder")
        command.add_argument("--faults", type=Path, required=True, help="the log of node faults; see fault_log.py")
    judging.add_argument("--dir", type=Path, required=True, help="the recorder's folder")
    judging.add_argument("--out", type=Path, required=True, help="the file for its verdicts")
    reporting.add_argument("verdicts", type=Path, nargs="+", help="each judge's file")
    return parser.parse_args()


def main() -> bool:
    options = parse_options()
    match options.command:
        case "prepare":
            asyncio.run(prepare(Fleet(options.config), options.rate))
        case "conduct":
            options.dir.mkdir()
            with contextlib.closing(Recorder(options.dir)) as recorder:
                conductor = Conductor(Fleet(options.config), recorder, options.rate, options.clock_error, options.seed)
                asyncio.run(conductor.run(Script(*(getattr(options, name) for name in Script._fields))))
        case "judge":
            verdicts = parts.judge_part(options.dir, parts.common_facts(options.conducted, options.faults), options.out)
            print(f"{verdicts.tallies['counts']['Orders']:,} orders. Broken so far: {dict(verdicts.broken)}")
        case "report":
            common = parts.common_facts(options.conducted, options.faults)
            outcome = parts.add_up(options.conducted, common, [*map(parts.load, options.verdicts)])
            parts.print_timeline(outcome.verdicts)
            print_report([outcome._replace(scenario="fleet")])
            if outcome.verdicts.broken:
                print(f"\nNOT PASSED: see {options.conducted / 'broken.txt'}")
            return not outcome.verdicts.broken
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
