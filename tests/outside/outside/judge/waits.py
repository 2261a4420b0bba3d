"""What the manual promises of an order that waits."""

import math
from collections.abc import Iterator
from typing import Any

from ..record import FINAL, Call, Entry, Wait
from .evidence import Evidence, Order, Sighting, group
from .verdicts import Verdicts

# For a wait at each place: the call that must precede its opening, and the call that it holds back.
BETWEEN = {
    "payment": (None, "authorize"),
    "stock": ("authorize", "reserve"),
    "shipping": ("reserve", "book"),
    "confirm": ("book", "capture"),
}
REFUSALS = ("wait_closed", "wait_passed", "not_amendable")
RENEWED_AFTER_S = 60
LATEST_S = 13


def _waiting(evidence: Evidence) -> Iterator[tuple[Order, dict[str, Any]]]:
    for order in evidence.orders.values():
        yield from ((order, wait) for wait in order.waits())


def _earliest_timeout(order: Order, wait: dict[str, Any]) -> float:
    earlier = order.effects.get(BETWEEN[wait["before"]][0])
    return (earlier[0].entry.at if earlier else order.sent) + float(wait["timeout"].removesuffix("s"))


def _passes(evidence: Evidence) -> dict[tuple[str | None, str | None], list[Call]]:
    return group(evidence.calls["pass"] + evidence.calls["amend"], lambda call: (call.order, call.name))


def _held_back(order: Order, wait: dict[str, Any]) -> list[Entry]:
    return [entry for entry in order.entries if entry.operation == BETWEEN[wait["before"]][1]]


def a_wait_holds_its_step_back(evidence: Evidence, verdicts: Verdicts) -> None:
    passes = _passes(evidence)
    for order, wait in _waiting(evidence):
        asked = passes[order.id, wait["name"]]
        passed = min((call.start for call in asked if call.code not in REFUSALS), default=math.inf)
        allowed = min(passed, _earliest_timeout(order, wait) if wait["then"] == "pass" else math.inf)
        kept = all(allowed < entry.received + evidence.slack_s for entry in _held_back(order, wait))
        verdicts.expect("D23", kept, "went on with neither a pass nor a timeout", order.intent, *order.entries)


def a_timeout_cancels_only_when_due(evidence: Evidence, verdicts: Verdicts) -> None:
    passed = {key for key, calls in _passes(evidence).items() if any(call.status == 202 for call in calls)}
    for order in (order for order in evidence.orders.values() if order.waits()):
        for seen in (seen for seen in order.sightings if seen.view.reason == "wait_timed_out"):
            cancelling = (wait for wait in order.waits() if wait["then"] == "cancel")
            due = [wait for wait in cancelling if _earliest_timeout(order, wait) < seen.end + evidence.slack_s]
            verdicts.expect("D23", due, "timed out early, or against its terms", order.intent, seen, *order.entries)
            unpassed = any((order.id, wait["name"]) not in passed for wait in due or order.waits())
            verdicts.expect("D23", unpassed, "timed out although its pass was acknowledged", seen)


def waits_show_their_true_state(evidence: Evidence, verdicts: Verdicts) -> None:
    passes = _passes(evidence)
    for order, wait in _waiting(evidence):
        asked = passes[order.id, wait["name"]]
        for seen in order.sightings:
            if seen.view.waits or order.id not in evidence.record.returned:
                lies = [*_lies(order, wait, seen, asked, evidence.slack_s)]
                verdicts.expect("D26", not lies, "a wait is shown untruly", lies, wait, seen, *asked, *order.entries)
        for refused in (call for call in asked if call.code == "wait_closed"):
            later = (seen.view for seen in order.sightings if seen.start > refused.end)
            ended = all(view.status in ("cancelled", "rejected") for view in later)
            verdicts.expect("D26", ended, "wait_closed for an order that had not ended", refused, order.latest())
            # A pass that came too late can have left its note, which a recovery then shows.
            shown = (seen.view.wait(wait["name"]) for seen in order.sightings if not seen.view.uncounted)
            untrue = refused.kind == "pass" and any(each and each.state == "passed" for each in shown)
            verdicts.expect("D26", not untrue, "wait_closed for a wait that was passed", refused, order.latest())


def _lies(order: Order, wait: dict[str, Any], seen: Sighting, asked: list[Call], slack_s: float) -> Iterator[str]:
    view = seen.view
    if not (shown := view.wait(wait["name"])):
        yield "it is missing"
    elif shown.state != "passed":
        if any(call.status == 202 and (call.end < seen.start or call.start == seen.start) for call in asked):
            yield "its pass was acknowledged"
        if view.status == "confirmed" or any(
            entry.received + slack_s < seen.start for entry in _held_back(order, wait)
        ):
            yield "the order has gone past it"
        if (shown.state == "closed") != (view.status in FINAL):
            yield "it is closed if and only if the order has ended"
    elif shown.timed_out:
        if wait["then"] != "pass" or seen.end + slack_s < _earliest_timeout(order, wait):
            yield "its timeout is early, or against its terms"
    else:
        # A pass that came too late can have left its note, which a recovery then shows.
        noted = view.uncounted and view.status in ("cancelled", "rejected")
        if not any(call.start < seen.end and (noted or call.code not in REFUSALS) for call in asked):
            yield "nobody has passed it"


def _open(seen: Sighting) -> list[Wait]:
    return [wait for wait in seen.view.waits if wait.state == "open" and seen.view.status != "stuck"]


def an_order_that_only_waits_gives_no_reason(evidence: Evidence, verdicts: Verdicts) -> None:
    """A note or a question can hold it up: that of a pass, a timeout, a cancellation, a renewal or a challenge."""
    passes = _passes(evidence)
    for order in evidence.orders.values():
        for seen in (seen for seen in order.sightings if _open(seen) and seen.view.reason):
            names = [wait.name for wait in _open(seen)]
            causes = [evidence.asked("cancel", order)]
            causes += (call.start for name in names for call in passes[order.id, name])
            causes += (_earliest_timeout(order, wait) for wait in order.waits() if wait["name"] in names)
            causes += (hold.entry.at + RENEWED_AFTER_S for hold in order.effects["authorize"] if order.waits())
            causes += (order.sent for wait in _open(seen) if wait.needs == "action" or wait.name == "shortage")
            held = min(causes) < seen.end + evidence.slack_s
            verdicts.expect("D26", held, "it only waits, and yet gives a reason", seen, *order.entries)


def a_timeout_is_not_long_in_coming(evidence: Evidence, verdicts: Verdicts) -> None:
    """Time in which nodes had faults may not count. An order that a provider keeps in its wait says so."""
    for order, wait in _waiting(evidence):
        silent = [seen for seen in order.sightings if [each.name for each in _open(seen)] == [wait["name"]]]
        if silent and not silent[-1].view.reason and not silent[-1].view.uncounted:
            opened, last = silent[0].end, silent[-1].start
            due = opened + float(wait["timeout"].removesuffix("s"))
            kept = not evidence.calm(opened, last) or last < due + LATEST_S
            verdicts.expect("D23", kept, "open long after its timeout, with no reason", wait, silent[0], silent[-1])


def a_long_wait_keeps_a_hold(evidence: Evidence, verdicts: Verdicts) -> None:
    """The run must also have put that to the test."""
    ended = max((entry.at for entry in evidence.record.ledger), default=0)
    waiting = [order for order, _ in _waiting(evidence) if order.own_replays(ended)]
    if waiting:
        renewed = any(
            evidence.asked("replay", order) > hold.entry.at and order.effects["capture"]
            for order in waiting
            for hold in order.effects["authorize"][1:]
        )
        verdicts.expect("D23", renewed, "no wait renewed its hold and was then charged")


CHECKS = (
    a_long_wait_keeps_a_hold,
    a_wait_holds_its_step_back,
    a_timeout_cancels_only_when_due,
    waits_show_their_true_state,
    an_order_that_only_waits_gives_no_reason,
    a_timeout_is_not_long_in_coming,
)
