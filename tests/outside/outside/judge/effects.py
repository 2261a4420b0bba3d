"""Promises about money and goods, of which the ledgers are the truth."""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from ..record import FINAL, NOT_RECORDED, Entry, Intent, Record, View, details, total
from .evidence import EFFECTS, REJECTIONS, UNDO, Effect, Evidence, Order, Sighting, group
from .restores import forgotten
from .verdicts import Verdicts

ENDINGS = ("captured", "voided", "released", "unbooked", "cancel", "replay", *REJECTIONS.values())
PAYMENT_CALLS = ("authorize", "capture", "void")
NEEDS = {
    "reserve": ["authorize"],
    "book": ["authorize", "reserve"],
    "capture": list(UNDO),
    "dispatch": ["book", "capture"],
}
WITHOUT_EFFECT = ("refused", "throttled", "collapsed", "fenced")


def nothing_happens_twice(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        for promise, operation in (("P3", "authorize"), ("P4", "reserve")):
            effects = order.effects[operation]
            if not effects:
                continue
            replays = _replays(evidence, order)
            replayed = evidence.asked("replay", order)
            if operation == "reserve":
                # Once the goods are booked, a replay is of the payment alone.
                replays = 0 if order.first("booked") < effects[-1].entry.at else replays
            elif order.replays_of_a_capture(math.inf):
                replayed = min(replayed, order.first("no_hold"))
            apart = all(
                max(a.until, min(replayed, order.renewable_from(a), _offered(order, a, b))) < b.entry.at
                for a, b in pairwise(effects)
            )
            cards = sum(_offered(order, a, b) < math.inf for a, b in pairwise(effects))
            verdicts.expect(
                promise, apart and len(effects) <= 1 + replays + cards, f"{operation} twice", *order.entries
            )
            undos = [entry for entry in order.entries if entry.executed and entry.operation == UNDO[operation]]
            if undos:
                verdicts.expect(promise, len(undos) <= len(effects), "undone twice", *order.entries)
        for promise, operation in (("P3", "capture"), ("P5", "book"), ("P5", "dispatch")):
            if effects := order.effects[operation]:
                verdicts.expect(promise, len(effects) == 1, f"{operation} twice", *order.entries)
        keyed = (entry for entry in order.entries if entry.operation in EFFECTS)
        for entries in group(keyed, lambda entry: (entry.operation, entry.key)).values():
            entries.sort(key=lambda entry: entry.received)
            harmless = all(entry.result in WITHOUT_EFFECT for entry in entries[:-1])
            verdicts.expect("D4", harmless, "a key was sent again after a call that was not refused", *entries)


def _offered(order: Order, earlier: Effect, later: Effect) -> float:
    """When the shopper offered the later hold's card, if that is not the earlier one's."""
    old, new = (effect.entry.contents.get("payment_token") for effect in (earlier, later))
    return math.inf if old == new else order.given_at(new)


def _replays(evidence: Evidence, order: Order) -> int:
    if order.audited and not order.audited.uncounted:
        return order.audited.replays
    asked = sum((call.status or 202) in (202, 503) for call in evidence.replays_asked(order))
    return asked + order.own_replays(math.inf)


def status_is_honest(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        for seen in order.sightings:
            lies = list(_unfounded_claims(evidence, order, seen))
            verdicts.expect("P15", not lies, "claims what no ledger shows", lies, seen, *order.entries)
            lies = list(_false_denials(evidence, order, seen))
            stuck = seen.view.status == "stuck"
            verdicts.expect(
                "P12" if stuck else "P15", not lies, "denies what a ledger shows", lies, seen, *order.entries
            )


def _unfounded_claims(evidence: Evidence, order: Order, seen: Sighting) -> Iterator[str]:
    view, by = seen.view, seen.end + evidence.slack_s
    confirmed = view.status == "confirmed"
    claims = {
        "authorize": view.hold == "held" or (not order.is_free() and (view.step in ("stock", "shipping") or confirmed)),
        "reserve": view.step == "shipping" or confirmed,
        "book": confirmed,
        "capture": view.charge == "charged",
        "dispatch": confirmed and view.awaits_dispatch is False,
    }
    for operation, claimed in claims.items():
        if claimed and not any(effect.entry.at <= by for effect in order.effects[operation]):
            yield operation
    if view.awaits_dispatch and not confirmed:
        yield "awaits_dispatch"
    if view.tracking_number not in (None, *(effect.entry.tracking_number for effect in order.effects["book"])):
        yield "tracking_number"
    if view.payment_reference != NOT_RECORDED and (view.payment_reference, view.decline_code) not in _words(
        order, view
    ):
        yield "payment_reference or decline_code"
    if view.status == "rejected" and order.first(*order.refusals(view.reason)) > by:
        yield "rejected"
    if view.status == "cancelled" and not any(note.received <= by for note in order.notes()):
        yield "a cancellation's note"
    if view.charge not in (("charging", "charged", "failed") if confirmed and not order.is_free() else ("uncharged",)):
        yield "charge"
    for restore in evidence.record.restores:
        stood = any(hold.until > restore.restored_at for hold in order.effects["authorize"])
        if view.hold == "held" and restore.restored_at < seen.start and not stood:
            yield "a hold that was voided before the restore"


def _words(order: Order, view: View) -> set[tuple[str | None, str | None]]:
    """The references and decline codes that it may show. Only at the end must a charged order have caught up."""
    calls = [entry for entry in order.entries if entry.payment_reference]
    if view.reason == "payment_declined":
        refusals = order.refusals(view.reason)
        return {(entry.payment_reference, entry.decline_code) for entry in calls if entry.result in refusals}
    if view.charge == "charged" and view == order.audited:
        captured = {effect.entry.contents["of"] for effect in order.effects["capture"]}
        return {(entry.payment_reference, None) for entry in calls if entry.key in captured}
    return {(entry.payment_reference, None) for entry in calls} | {(None, None)}


def _false_denials(evidence: Evidence, order: Order, seen: Sighting) -> Iterator[str]:
    slack_s = evidence.slack_s
    view, before = seen.view, seen.start - slack_s
    if view.charge == "uncharged" and any(e.operation == "capture" and e.received < before for e in order.entries):
        yield "charge"
    if view.status == "stuck" and view.charge != "uncharged":
        yield "that a stuck order is uncharged"
    if view.hold == "none":
        replayed_since = order.audited and order.audited.replays > view.replays
        if not order.audited or order.audited.uncounted:
            replayed_since = any(call.end > seen.start for call in evidence.replays_asked(order))
        at_rest = view.status in ("stuck", *FINAL) and not replayed_since
        for hold in order.effects["authorize"]:
            if hold.until > seen.end + slack_s and (at_rest or hold.entry.at < before):
                yield "hold"


def all_or_nothing(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if order.audited and order.audited.status in FINAL:
            confirmed = order.audited.status == "confirmed"
            paid = confirmed and not order.is_free()
            whole = all(
                len(order.live(each)) == (paid if each in PAYMENT_CALLS else confirmed) for each in order.effects
            )
            verdicts.expect("P16", whole, "partly done", order.audited, *order.entries)
            rest = ("held", "charged") if paid else ("none", "uncharged")
            at_rest = (order.audited.hold, order.audited.charge) == rest and not order.audited.awaits_dispatch
            verdicts.expect("P14", at_rest, "hold, charge or dispatch unsettled", order.audited, *order.entries)


def _is_amended_unseen(evidence: Evidence, order: Order) -> bool:
    """With no audit, only the booking may tell that a pass which got no answer has taken effect."""
    if order.audited or not order.intent.amendment:
        return False
    asked = any(call.order == order.id and call.status // 100 != 4 for call in evidence.calls["amend"])
    lines = _contents(order.intent.amended())["book"]["lines"]
    return asked and any(entry.contents.get("lines") == lines for entry, _ in order.effects["book"])


def calls_are_as_ordered(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if not order.intent:
            continue
        if order.is_free():
            unpaid = not any(entry.operation in PAYMENT_CALLS for entry in order.entries)
            verdicts.expect("P19", unpaid, "a free order called payment", *order.entries)
        last = _contents(order.intent.amended() if _is_amended_unseen(evidence, order) else order.last_intent())
        for operation, wanted in (_contents(order.intent) | {"book": last["book"], "capture": last["capture"]}).items():
            for entry, _ in order.effects[operation]:
                choices = _allowed(evidence, order, entry) if operation in ("authorize", "reserve") else [wanted]
                same = any(all(entry.contents.get(name) == value for name, value in each.items()) for each in choices)
                verdicts.expect("P19", same, "a call differs from the order", order.intent, entry)
        goods = _contents(order.intent)["reserve"]
        for entry in (entry for entry in order.entries if entry.operation == "check"):
            same = all(entry.contents.get(name) == value for name, value in goods.items())
            verdicts.expect("P19", same, "a check differs from the order", order.intent, entry)
        for step, needs in NEEDS.items():
            for entry, _ in order.effects[step]:
                # A cancellation may void the hold while the warehouse sits on a reservation, but not on a booking.
                at = entry.received if step == "reserve" else entry.at
                covered = all(
                    any(
                        done.entry.at <= at + evidence.slack_s and at - evidence.clock_error_s < done.until
                        for done in order.effects[need]
                    )
                    for need in needs
                    if not (need in PAYMENT_CALLS and order.is_free())
                )
                verdicts.expect("P19", covered, f"{step} without a live {' and '.join(needs)}", *order.entries)


def _allowed(evidence: Evidence, order: Order, call: Entry) -> list[dict[str, Any]]:
    """A hold or a reservation is for the order as it was placed, or as an earlier amendment has left it.

    A hold that replaces one which an amendment had met must be for the new total. It may be on another card.
    """
    intents = [order.intent]
    if order.intent.amendment:
        asked = [each for each in evidence.calls["amend"] if each.order == order.id and each.status // 100 != 4]
        ended = (hold.until for hold in order.effects["authorize"] if hold.until < call.at)
        replaced_at = max(ended, default=-math.inf) if call.operation == "authorize" else -math.inf
        if any(each.status == 202 and each.end < replaced_at for each in asked):
            intents = []
        if any(each.start < call.received for each in asked) and (not order.audited or order.audited.amended):
            intents.append(order.intent.amended())
    card = call.contents.get("payment_token")
    given = {"payment_token": card} if order.given_at(card) < call.at else {}
    return [_contents(intent)[call.operation] | given for intent in intents]


def _contents(intent: Intent) -> dict[str, dict[str, Any]]:
    body = intent.body
    money = {"amount": total(body), "currency": body["currency"]}
    lines = [{name: value for name, value in line.items() if name != "unit_price"} for line in body["lines"]]
    goods = {"customer": intent.customer, "lines": lines, "metadata": body.get("metadata")}
    sellers = {"lines": body["lines"]} if any("metadata" in line for line in lines) else {}
    card = {"customer": intent.customer, "payment_token": body.get("payment_token")}
    return {
        "authorize": money | card | details(body) | sellers,
        "capture": money,
        "reserve": goods,
        "book": goods | {"dispatch_to": body["ship_to"], "ship_to": None},
    }


def sold_out_is_true(evidence: Evidence, verdicts: Verdicts) -> None:
    scarce = {stock.sku for stock in evidence.record.stock}
    sold = verdicts.tallies["sold"]
    for order in evidence.orders.values():
        if not (order.intent and order.audited):
            continue
        units = {line["sku"]: line["quantity"] for line in order.last_intent().body["lines"]}
        if order.audited.status == "confirmed":
            sold.update({sku: units[sku] for sku in scarce & units.keys()})
        if order.audited.reason == "out_of_stock":
            short = scarce & units.keys() and order.first("out_of_stock") < math.inf
            verdicts.expect("P20", short, "sold out although the warehouse never said so", order.intent, *order.entries)


def no_stock_is_lost(record: Record, verdicts: Verdicts) -> None:
    sold = verdicts.tallies["sold"]
    for stock in record.stock:
        whole = stock.free_at_end >= 0 and sold[stock.sku] + stock.free_at_end == stock.units
        verdicts.expect("P20", whole, "sold and free units are not the stock", stock, sold[stock.sku])


def restores_meet_every_ending(evidence: Evidence, verdicts: Verdicts) -> None:
    """A continuous backup forgets too little for that."""
    for restore in (restore for restore in evidence.record.restores if restore.source == "copy"):
        endings = set()
        for order in evidence.orders.values():
            endings |= {entry.result for entry in order.entries if forgotten([restore], entry.at, entry.at)}
            for verb in ("replay", "cancel"):
                endings |= {
                    verb for c in evidence.forgotten_requests(verb, order) if forgotten([restore], c.start, c.end)
                }
        for ending in ENDINGS:
            verdicts.expect("C2", ending in endings, f"no order of the copy met '{ending}' before the restore", restore)
        repeats = (call for call in evidence.calls["place"] if call.views and call.start > restore.restored_at)
        orders = (evidence.orders[call.views[0].id] for call in repeats)
        met = any(
            order.id in evidence.record.returned and forgotten([restore], order.sent, order.sent) for order in orders
        )
        verdicts.expect("C2", met, "no repeated key met an order that the restore had lost", restore)


CHECKS = (
    restores_meet_every_ending,
    nothing_happens_twice,
    status_is_honest,
    all_or_nothing,
    calls_are_as_ordered,
    sold_out_is_true,
)
CONCLUSIONS = (no_stock_is_lost,)
