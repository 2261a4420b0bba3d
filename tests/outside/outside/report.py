"""Judges a trial's folder, and prints the results of all trials as Markdown tables."""

from collections import Counter
from pathlib import Path
from typing import NamedTuple

from .judge import conclude, examine
from .judge.evidence import Evidence, group
from .judge.service import accept_p99_s, longest_s
from .judge.verdicts import PROMISES, Verdicts
from .record import Record


class Outcome(NamedTuple):
    scenario: str
    verdicts: Verdicts
    counts: dict[str, int]
    timings: list[tuple[str, float, float, float | None]]  # a fault, its stall, its wait and a move's p99


def examine_and_count(evidence: Evidence) -> Verdicts:
    verdicts = examine(evidence)
    audited = [order.audited for order in evidence.orders.values() if order.audited]
    statuses = Counter(view.status for view in audited)
    counts = {
        "Requests": len(evidence.record.calls),
        "Orders": len(audited),
        "Rejected": statuses["rejected"],
        "Cancelled": statuses["cancelled"],
        "Replayed": sum(view.replays > 0 for view in audited),
        "Provider calls": len(evidence.record.ledger),
        "Of those, faulted": sum(entry.fault is not None for entry in evidence.record.ledger),
    }
    verdicts.tallies["counts"].update(counts)
    return verdicts


def outcome_of(folder: Path, record: Record, verdicts: Verdicts, promises: tuple[str, ...] | None = None) -> Outcome:
    """Concludes, and writes the counter-examples to broken.txt."""
    conclude(record, verdicts)
    if promises:
        verdicts.restrict_to(promises)
    stories = (f"{promise}: {story}\n" for promise, stories in verdicts.stories.items() for story in stories)
    (folder / "broken.txt").write_text("\n".join(stories))
    timings = [
        (
            fault.name,
            longest_s("stall", fault, verdicts),
            longest_s("wait", fault, verdicts),
            accept_p99_s(fault, verdicts) if fault.planned == "move" else None,
        )
        for fault in record.faults
        if fault.on_nodes
    ]
    return Outcome(folder.name, verdicts, {**verdicts.tallies["counts"], "Node faults": len(timings)}, timings)


def print_report(outcomes: list[Outcome]) -> None:
    print_table(
        ["Scenario", *outcomes[0].counts], [[outcome.scenario, *outcome.counts.values()] for outcome in outcomes]
    )
    by_fault = group((timing for outcome in outcomes for timing in outcome.timings), lambda timing: timing[0])
    rows = [_timing_row(name, by_fault[name]) for name in sorted(by_fault)]
    print_table(["Node fault, each time", "Longest stall (s)", "Longest wait (s)", "Accepts' p99 (s)"], rows)
    print_table(["", "Promise", "Evidence", "Verdict"], [_promise_row(promise, outcomes) for promise in PROMISES])


def _timing_row(name: str, timings: list[tuple]) -> list[object]:
    columns = list(zip(*timings, strict=True))[1:]
    return [name, *(", ".join(f"{seconds:.2f}" for seconds in column if seconds is not None) for column in columns)]


def _promise_row(promise: str, outcomes: list[Outcome]) -> list[object]:
    checked = sum(outcome.verdicts.checked[promise] for outcome in outcomes)
    broken = [f"{count:,} in {each.scenario}" for each in outcomes if (count := each.verdicts.broken[promise])]
    verdict = f"BROKEN: {', '.join(broken)}" if broken else "held" if checked else "NO EVIDENCE"
    return [promise, PROMISES[promise], checked, verdict]


def print_table(head: list[str], rows: list[list[object]]) -> None:
    cells = [[f"{cell:,}" if isinstance(cell, int) else str(cell) for cell in row] for row in (head, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    cells.insert(1, ["-" * width for width in widths])
    print("\n" + "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in cells))
