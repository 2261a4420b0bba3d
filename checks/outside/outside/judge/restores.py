"""What a cluster is held to after all its nodes were put back to a copy.

It may forget whatever it said between the copy and the restore, and the orders that it accepted then. For every other
order, all that the providers did in that time still counts.
"""

import math
from collections import Counter
from dataclasses import replace

from ..record import Call, Entry, Record, Restore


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
        ledger=[entry for entry in record.ledger if entry.order not in lost],
        letters=[letter for letter in record.letters if not forgotten(record.restores, letter.start, letter.end)],
        stock=[stock._replace(units=stock.units - reserved[stock.sku]) for stock in record.stock],
    )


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
