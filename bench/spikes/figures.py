"""Turns a load's series into a line for each span between two events."""
import csv
import itertools
import statistics
from pathlib import Path

from events import Event

LIMIT_MS = 50

HEADING = "event taken low unplaced doubt p99 worst max read late calm full backlog cpu moves"
LEGEND = """\
  taken     orders accepted a second
  low       the fewest orders settled a second in any 2 s, from the span's fourth second on
  unplaced  orders that were refused, or certainly not placed
  doubt     orders with no decision
  p99       the median second's accept p99, in ms
  worst     the worst second's
  max       the slowest accept
  read      the worst second's read p99
  late      the seconds with an accept p99 over 50 ms
  calm      the seconds until the last of those had ended
  full      the same for the last one in which an order was not accepted
  backlog   the orders that were not final at the span's end, and the seconds in which a backlog had drained
  cpu       the percent of the time for which each node's core was busy, and last the load's cores
  moves     how often a shard got a new leader
A crowd has a line of its own, with the answers that it got a second, the fewest in any 5 s, and the count of each status."""

Row = dict[str, float]


def lines(series: Path, events: list[Event], backlogs: dict[int, int], busy: dict[int, list[float]] | None = None,
          terms: dict[int, int] | None = None) -> list[str]:
    with series.open() as file:
        rows = [{column: float(value or 0) for column, value in row.items()} for row in csv.DictReader(file)]
    return [
        " ".join([
            "+".join(str(event) for event in events if event.second == start and event.what != "warm") or "warm",
            describe([row for row in rows if start < row["second"] <= end]),
            describe_backlog({second - start: backlog for second, backlog in backlogs.items() if start <= second <= end},
                             rows[start]["offered"]),
            "/".join(f"{100 * (after - before) / (end - start):.0f}" for before, after in zip(busy[start], busy[end], strict=True)) if busy else "?",
            str(terms[end] - terms[start]) if terms else "?",
        ])
        for start, end in itertools.pairwise(sorted({event.second for event in events}))
        if all(event.second <= start for event in events if event.what == "warm")
    ]


def describe(rows: list[Row]) -> str:
    def column(name: str) -> list[float]:
        return [row.get(name, 0) for row in rows]

    def until_last(flags: list[bool]) -> int:
        return max((second + 1 for second, flag in enumerate(flags) if flag), default=0)

    figures = (
        statistics.mean(column("accepted")),
        min((sum(pair) / 2 for pair in itertools.pairwise(column("settled")[3:])), default=0),
        sum(column("refused") + column("not_placed")),
        sum(column("unknown")) - sum(column("not_placed")),
        statistics.median(column("accept_p99_ms")),
        max(column("accept_p99_ms")),
        max(column("accept_max_ms")),
        max(column("read_p99_ms")),
        sum(p99 > LIMIT_MS for p99 in column("accept_p99_ms")),
        until_last([p99 > LIMIT_MS for p99 in column("accept_p99_ms")]),
        until_last([row["accepted"] < row["offered"] for row in rows]),
    )
    return " ".join(f"{figure:.0f}" for figure in figures)


def describe_backlog(backlogs: dict[int, int], rate: float) -> str:
    """An order takes about a second to settle, so a backlog of two seconds' orders has drained."""
    if not backlogs:
        return "?"
    drained = [second for second, backlog in backlogs.items() if backlog < 2 * rate]
    began_long = backlogs[min(backlogs)] > 10 * rate
    return f"{backlogs[max(backlogs)]}" + (f"/{min(drained)}s" if began_long and drained else "")
