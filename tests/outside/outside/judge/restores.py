"""What a cluster is held to after all its nodes were put back to a copy, and recovered.

Of the orders that it accepted between the copy and the restore, it may lose those that no provider heard of, and the
baskets of the others. No version, status, step or count may go back, every order must end
as it was said to, and all that the providers did counts.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from ..record import FINAL, NO_INTENT, Call, Intent, Probe, Record, Restore, Units, View, digest, goods, mark, total
from .amended import as_placed

STEP_ORDER = ("payment", "stock", "shipping", "done")
VERSION_BITS = 42  # each recovery raises the bits above these


def recovered_between(earlier: View, later: View) -> bool:
    return later.version >> VERSION_BITS > earlier.version >> VERSION_BITS


def goes_forward(earlier: View, later: View) -> bool:
    """A recovery may have lost the counts, and must then show none."""

    def progress(view: View) -> tuple[int, int, float]:
        return view.replays, STEP_ORDER.index(view.step), view.attempt or math.inf

    return (
        STEP_ORDER.index(later.step) >= STEP_ORDER.index(earlier.step)
        and (later.status != "pending" or earlier.status == "pending")
        and (progress(later) >= progress(earlier) or (later.uncounted and recovered_between(earlier, later)))
    )


def forgotten(restores: list[Restore], start: float, end: float) -> bool:
    """Whether any part of this time lies between a copy and its restore."""
    return any(restore.copied_at < end and start < restore.restored_at for restore in restores)


def without_the_forgotten(record: Record) -> Record:
    """Requests of a forgotten time stay in the record as unanswered, since they may explain what a provider did."""
    if not record.restores:
        return record
    record = as_placed(record)
    newer = _newer_than_a_copy(record)
    lost = _lost_unheard(record, newer)
    returned = _returned(record, newer)
    intents = {intent.number: intent for intent in record.intents}
    mended = [_with_baskets(call, returned, intents) for call in record.calls if call.order not in lost]
    _number_the_erased(mended)
    calls, broken_walks = [], set()
    for call in mended:
        if call.walk in broken_walks or forgotten(record.restores, call.start, call.end):
            if call.walk is not None and call.views:
                broken_walks.add(call.walk)  # its later pages follow a cursor that was forgotten
            if (call.kind, call.status) != ("amend", 409):  # a refusal explains no lost address
                call = _unanswered(call)
        calls.append(call)
    return replace(
        record,
        calls=calls,
        events=[event for event in record.events if event.key not in lost],
        probes=[*record.probes, *_judge_the_forgotten(record.restores, mended, lost), *_judge_the_waited_for(record)],
        ledger=[entry for entry in record.ledger if entry.order not in lost],
        letters=[letter for letter in record.letters if not forgotten(record.restores, letter.start, letter.end)],
        returned=set(returned),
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


def _judge_the_forgotten(restores: list[Restore], calls: list[Call], lost: set[str]) -> Iterator[Probe]:
    """Holds each answer of a forgotten time against those that were asked for after its restore."""
    sightings: dict[str, list[tuple[Call, View]]] = defaultdict(list)
    for call in sorted(calls, key=lambda call: call.start):
        for view in call.views:
            sightings[view.id].append((call, view))
    for order in sightings.keys() - lost:
        for restore in restores:
            told = [view for call, view in sightings[order] if restore.copied_at < call.end < restore.restored_at]
            later = [view for call, view in sightings[order] if call.start > restore.restored_at]
            if not (told and later):
                continue
            was = max(told, key=lambda view: view.version)
            rose = all(view.version > was.version or view == was for view in later)
            yield Probe("P6", rose, f"its version went back across a restore: {was}, then {later[0]}")
            back = [view for view in later if not goes_forward(was, view)]
            yield Probe("P6", not back, f"it went back across a restore: {was}, then {back[:1]}")
            same = all((view.total, view.accepted_at) == (was.total, was.accepted_at) for view in later)
            yield Probe("P19", same, f"it came back with another total or time: {was}, then {later[0]}")
            passes = (call for call, _ in sightings[order] if call.kind in ("pass", "amend"))
            passed = {call.name for call in passes if call.end < restore.restored_at}
            if passed and len(was.waits) <= 1:
                stood = all(view.reason != "wait_timed_out" for view in later)
                yield Probe("D23", stood, f"a restore lost a pass: {was}, then {later[-1]}")
            for name in passed - {None}:
                undone = [view for view in later if (wait := view.wait(name)) and wait.state != "passed"]
                yield Probe("D26", not undone, f"a restore lost the pass of {name}: {was}, then {undone[:1]}")
            if any(was.parcels) or any(refund.lines for refund in was.refunds):
                kept = all(_lines(was) <= _lines(view) for view in later)
                yield Probe("D28", kept, f"a restore lost the lines of a refund or a parcel: {was}, then {later[0]}")
            if was.amended:
                kept = all(view.amended for view in later)
                yield Probe("D25", kept, f"a restore lost an amendment: {was}, then {later[0]}")
            if was.refunds:
                kept = all({each[:2] for each in was.refunds} <= {each[:2] for each in view.refunds} for view in later)
                yield Probe("D19", kept, f"a restore lost a refund: {was}, then {later[0]}")
            if was.shipments:
                kept = all(set(was.shipments) <= set(view.shipments) for view in later)
                yield Probe("D20", kept, f"a restore lost a shipment: {was}, then {later[0]}")
            if was.status in FINAL:
                changed = [view for view in later if not _has_ended_as(was, view)]
                yield Probe("P6", not changed, f"it ended otherwise after a restore: {was}, then {changed[:1]}")


def _lines(view: View) -> set[tuple[str, Units]]:
    return {*zip(view.shipments, view.parcels, strict=False), *((refund.id, refund.lines) for refund in view.refunds)}


def _has_ended_as(was: View, view: View) -> bool:
    same = (view.status, view.tracking_number) == (was.status, was.tracking_number)
    same = same and (was.status != "rejected" or view.reason == was.reason)
    return same and (was.charge != "charged" or view.charge == "charged")


def _unanswered(call: Call) -> Call:
    return call._replace(status=0, code=None, views=[], replayed=False, not_executed=False)


def _newer_than_a_copy(record: Record) -> set[str]:
    """Orders of which neither a client nor a provider had heard before a copy, and one had before its restore."""
    first: dict[str, float] = {}
    shown = ((view.id, call.end) for call in record.calls for view in call.views)
    for order, at in (*shown, *((entry.order, entry.received) for entry in record.ledger)):
        first[order] = min(at, first.get(order, math.inf))
    return {order for order, at in first.items() if forgotten(record.restores, at, at)} - _waited_for(record)


def _waited_for(record: Record) -> set[str]:
    """Orders whose 202 said that the backup had them."""
    restores = [restore for restore in record.restores if restore.source == "backup-wait"]
    placings = (call for call in record.calls if call.kind == "place" and forgotten(restores, call.start, call.end))
    return {view.id for call in placings for view in call.views if view.intent != NO_INTENT}


def _judge_the_waited_for(record: Record) -> Iterator[Probe]:
    if audited := {view.id for call in record.calls if call.kind == "audit" for view in call.views}:
        for order in _waited_for(record):
            yield Probe("P2", order in audited, f"a restore lost {order}, whose 202 had waited for the backup")


def _lost_unheard(record: Record, newer: set[str]) -> set[str]:
    """A call that was turned away has no position, and a look-up names neither the order's key nor its total."""
    lost = newer - {e.order for e in record.ledger if e.executed or (e.position and e.operation != "lookup")}
    for call in record.calls:
        kept = not forgotten(record.restores, call.start, call.end)
        lost -= {view.id for view in call.views if kept or view.status in FINAL}
    return lost


def _returned(record: Record, newer: set[str]) -> dict[str, Intent]:
    """The orders that may be and are without a basket. An earlier answer or a call tells what was sent."""
    views = [view for call in record.calls for view in call.views]
    bare = newer & {view.id for view in views if view.intent == NO_INTENT and not view.erased}
    by_number = {intent.number: intent for intent in record.intents}
    by_card = {mark(intent.body): intent for intent in record.intents}
    traces = [*_sources_of_checks(record, bare)]
    traces += [(entry.order, by_card.get(mark(entry.contents))) for entry in record.ledger]
    traces += [(view.id, by_number.get(view.intent)) for view in views]
    return {order: intent for order, intent in traces if intent and order in bare}


def _sources_of_checks(record: Record, orders: set[str]) -> Iterator[tuple[str, Intent]]:
    """An order that was sold out before its 202 got through has left only a check. It is of a try with no decision."""
    checks = {
        goods(entry.contents.get("customer"), entry.contents.get("amount"), entry.contents): entry
        for entry in record.ledger
        if entry.operation == "check" and entry.order in orders
    }
    intents = {intent.number: intent for intent in record.intents}
    for call in record.calls:
        if call.kind == "place" and (not call.status or call.code in ("unavailable", "overloaded")):
            intent = intents[call.intent]
            check = checks.get(goods(intent.customer, total(intent.body), intent.body))
            if check and call.start < check.received:
                yield check.order, intent


def _number_the_erased(calls: list[Call]) -> None:
    """Only a forgotten answer may have shown which body an erased order had."""
    numbers = {view.id: view.intent for call in calls for view in call.views if view.intent != NO_INTENT}
    for call in calls:
        call.views[:] = (v._replace(intent=numbers.get(v.id, NO_INTENT)) if v.erased else v for v in call.views)


def _with_baskets(call: Call, returned: dict[str, Intent], intents: dict[int, Intent]) -> Call:
    """With no basket to compare, a key returns its order whatever is sent under it."""
    views = []
    for view in call.views:
        if view.intent == NO_INTENT and (sent := returned.get(view.id)):
            view = view._replace(intent=sent.number, digest=digest(sent.body))
            if call.kind == "place" and intents[call.intent].key == sent.key:
                call = call._replace(intent=sent.number)
        views.append(view)
    return call._replace(views=views)
