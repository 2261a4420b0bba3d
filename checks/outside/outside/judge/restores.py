"""What a cluster is held to after all its nodes were put back to a copy.

It may forget the orders that it accepted between the copy and the restore. Every other order may go back to an earlier
status for a while. Its version may not go back, it must end as it was said to, and all that the providers did counts.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace

from ..record import FINAL, Call, Entry, Probe, Record, Restore, View

UNDONE = ("unbooked", "released", "voided", "nothing")
CANCELLING_UNDO = re.compile(r"-try\d{7,}$")


def forgotten(restores: list[Restore], start: float, end: float) -> bool:
    """Whether any part of this time lies between a copy and its restore."""
    return any(restore.copied_at < end and start < restore.restored_at for restore in restores)


def without_the_forgotten(record: Record) -> Record:
    """Requests of a forgotten time stay in the record as unanswered, since they may explain what a provider did."""
    if not record.restores:
        return record
    kept = [call for call in record.calls if not forgotten(record.restores, call.start, call.end)]
    lost = _lost_orders(record) - {view.id for call in kept for view in call.views}
    calls, broken_walks = [], set()
    for call in record.calls:
        if call.order in lost:
            continue
        if call.walk in broken_walks or forgotten(record.restores, call.start, call.end):
            if call.walk is not None and call.views:
                broken_walks.add(call.walk)  # its later pages follow a cursor that was forgotten
            call = _unanswered(call)
        calls.append(call)
    reserved = _units_reserved([entry for entry in record.ledger if entry.order in lost])
    return replace(
        record,
        calls=calls,
        probes=[*record.probes, *_judge_the_forgotten(record, lost)],
        ledger=[entry for entry in record.ledger if entry.order not in lost],
        letters=[letter for letter in record.letters if not forgotten(record.restores, letter.start, letter.end)],
        stock=[stock._replace(units=stock.units - reserved[stock.sku]) for stock in record.stock],
    )


def cut_short(record: Record) -> Iterator[Record]:
    """The record as it stood at each restore, with all that this one forgot."""
    for count, restore in enumerate(record.restores):
        until = restore.restored_at
        calls = [call if call.end < until else _unanswered(call) for call in record.calls if call.start < until]
        ledger = [entry for entry in record.ledger if entry.received < until]
        letters = [letter for letter in record.letters if letter.end < until]
        cut = replace(record, calls=calls, ledger=ledger, letters=letters, restores=record.restores[:count])
        yield without_the_forgotten(cut)


def _judge_the_forgotten(record: Record, lost: set[str]) -> Iterator[Probe]:
    """Holds each answer of a forgotten time against those that were asked for after its restore."""
    sightings: dict[str, list[tuple[Call, View]]] = defaultdict(list)
    for call in sorted(record.calls, key=lambda call: call.start):
        for view in call.views:
            sightings[view.id].append((call, view))
    marked = {e.order for e in record.ledger if _is_mark(e) and forgotten(record.restores, e.at, e.at)}
    for order in sightings.keys() - lost:
        end = sightings[order][-1][1]
        for restore in record.restores:
            told = [view for call, view in sightings[order] if restore.copied_at < call.end < restore.restored_at]
            later = [view for call, view in sightings[order] if call.start > restore.restored_at]
            if not (told and later):
                continue
            was = max(told, key=lambda view: view.version)
            rose = all(view.version > was.version or view == was for view in later)
            yield Probe("P6", rose, f"its version went back across a restore: {was}, then {later[0]}")
            # The providers are all that outlasts a restore, so a cancellation that none has heard of is lost.
            if was.status in FINAL and (was.status != "cancelled" or order in marked):
                yield Probe("P6", end.status == was.status, f"it ended otherwise after a restore: {was}, then {end}")


def _is_mark(entry: Entry) -> bool:
    """Whether a cancellation can have left it. A rejection is voided and released too, under a lower try."""
    return entry.result in UNDONE and (entry.operation == "unbook" or bool(CANCELLING_UNDO.search(entry.key or "")))


def _unanswered(call: Call) -> Call:
    return call._replace(status=0, code=None, views=[], replayed=False)


def _lost_orders(record: Record) -> set[str]:
    """Those of which neither a client nor a provider had heard before a copy, and one had before its restore."""
    first: dict[str, float] = {}
    shown = ((view.id, call.end) for call in record.calls for view in call.views)
    for order, at in (*shown, *((entry.order, entry.received) for entry in record.ledger)):
        first[order] = min(at, first.get(order, math.inf))
    return {order for order, at in first.items() if forgotten(record.restores, at, at)}


def _units_reserved(entries: list[Entry]) -> Counter[str]:
    released = {seq for entry in entries if entry.operation == "release" for seq in entry.undone}
    units: Counter[str] = Counter()
    for entry in entries:
        if entry.operation == "reserve" and entry.executed and entry.seq not in released:
            units.update({line["sku"]: line["quantity"] for line in entry.contents["lines"]})
    return units
