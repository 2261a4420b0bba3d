"""What docs/returns.md promises of refunds and shipments that name their lines."""

from collections import Counter
from collections.abc import Iterable

from ..record import Call, Units
from .evidence import Evidence, Order, group
from .verdicts import Verdicts


def is_about_lines(refusal: Call) -> bool:
    return bool(refusal.lines) and refusal.code in ("too_many_units", "no_such_line")


def _fit(order: Order, changes: Iterable[Units]) -> bool:
    counts: Counter[int] = Counter()
    for lines in changes:
        counts.update(dict(lines))
    ordered = order.last_intent().body["lines"]
    return all(count <= ordered[line]["quantity"] for line, count in counts.items())


def _key(call: Call) -> str | None:
    return call.refund_key or call.shipment


def no_unit_counts_twice(evidence: Evidence, verdicts: Verdicts) -> None:
    naming = (call for call in evidence.calls["refund"] + evidence.calls["ship"] if call.lines)
    for asked in group(naming, lambda call: call.order).values():
        order = evidence.orders[asked[0].order]
        refunds = {call.refund.id: call.lines for call in asked if call.refund}
        parcels = {call.shipment: call.lines for call in asked if call.shipment}
        paid = (entry.contents["refund"] for entry in order.entries if entry.executed and entry.operation == "refund")
        once = _fit(order, (refunds.get(refund, ()) for refund in paid))
        verdicts.expect("D28", once, "a unit was paid back twice", order.intent, *asked, *order.entries)
        for seen in order.sightings:
            view = seen.view
            held = (refund.lines for refund in view.refunds if refund.status != "failed")
            once = _fit(order, held) and _fit(order, view.parcels)
            verdicts.expect("D28", once, "a unit is refunded or shipped twice", order.intent, seen)
            as_asked = all(refunds.get(refund.id, refund.lines) == refund.lines for refund in view.refunds)
            as_asked = as_asked and tuple(map(parcels.get, view.shipments)) == view.parcels
            verdicts.expect("D28", as_asked, "other lines than were asked for", seen, *asked)


def only_missing_units_are_refused(evidence: Evidence, verdicts: Verdicts) -> None:
    for kind in ("refund", "ship"):
        for asked in group(evidence.calls[kind], lambda call: call.order).values():
            for refused in filter(is_about_lines, asked):
                order = evidence.orders[refused.order]
                if refused.code == "no_such_line":
                    deserved = order.id in evidence.record.returned
                else:
                    deserved = not _fit(order, (refused.lines, *_rivals(order, refused, asked).values()))
                made = any(c.status == 202 and _key(c) == _key(refused) and c.end < refused.start for c in asked)
                verdicts.expect("D28", deserved and not made, "units that were left are refused", refused, *asked)


def _rivals(order: Order, refused: Call, asked: list[Call]) -> dict[str | None, Units]:
    """The other keys that may have held units at the time. A refund that has failed holds none."""
    earlier = (seen.view for seen in order.sightings if seen.end < refused.start)
    failed = {refund.id for view in earlier for refund in view.refunds if refund.status == "failed"}
    free = {_key(refused), *(_key(call) for call in asked if call.refund and call.refund.id in failed)}
    possible = (call for call in asked if call.status != 409 and call.start < refused.end)
    return {_key(call): call.lines for call in possible if _key(call) not in free}


CHECKS = (no_unit_counts_twice, only_missing_units_are_refused)
