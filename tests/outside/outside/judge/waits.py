"""What the manual promises of an order that waits. Each of these orders has one wait."""

import math
from collections.abc import Iterator
from typing import Any

from .evidence import Evidence, Order, group
from .verdicts import Verdicts

# For a wait at each place: the call that must precede its opening, and the call that it holds back.
BETWEEN = {
    "payment": (None, "authorize"),
    "stock": ("authorize", "reserve"),
    "shipping": ("reserve", "book"),
    "confirm": ("book", "capture"),
}
REFUSALS = ("wait_closed", "wait_passed")


def _waiting(evidence: Evidence) -> Iterator[tuple[Order, dict[str, Any]]]:
    for order in evidence.orders.values():
        yield from ((order, wait) for wait in order.waits())


def _earliest_timeout(order: Order, wait: dict[str, Any]) -> float:
    earlier = order.effects.get(BETWEEN[wait["before"]][0])
    return (earlier[0].entry.at if earlier else order.sent) + float(wait["timeout"].removesuffix("s"))


def a_wait_holds_its_step_back(evidence: Evidence, verdicts: Verdicts) -> None:
    passes = group(evidence.calls["pass"] + evidence.calls["amend"], lambda call: call.order)
    for order, wait in _waiting(evidence):
        passed = min((call.start for call in passes[order.id] if call.code not in REFUSALS), default=math.inf)
        allowed = min(passed, _earliest_timeout(order, wait) if wait["then"] == "pass" else math.inf)
        held_back = (entry for entry in order.entries if entry.operation == BETWEEN[wait["before"]][1])
        kept = all(allowed < entry.received + evidence.slack_s for entry in held_back)
        verdicts.expect("D23", kept, "went on with neither a pass nor a timeout", order.intent, *order.entries)


def a_timeout_cancels_only_when_due(evidence: Evidence, verdicts: Verdicts) -> None:
    passed = {call.order for call in evidence.calls["pass"] + evidence.calls["amend"] if call.status == 202}
    for order, wait in _waiting(evidence):
        for seen in (seen for seen in order.sightings if seen.view.reason == "wait_timed_out"):
            due = wait["then"] == "cancel" and _earliest_timeout(order, wait) < seen.end + evidence.slack_s
            verdicts.expect("D23", due, "timed out early, or against its terms", order.intent, seen, *order.entries)
            verdicts.expect("D23", order.id not in passed, "timed out although its pass was acknowledged", seen)


def a_long_wait_keeps_a_hold(evidence: Evidence, verdicts: Verdicts) -> None:
    """The run must also have put that to the test."""
    waiting = [order for order, _ in _waiting(evidence) if order.own_replays(math.inf)]
    if waiting:
        renewed = any(
            evidence.asked("replay", order) > hold.entry.at and order.effects["capture"]
            for order in waiting
            for hold in order.effects["authorize"][1:]
        )
        verdicts.expect("D23", renewed, "no wait renewed its hold and was then charged")


CHECKS = (a_long_wait_keeps_a_hold, a_wait_holds_its_step_back, a_timeout_cancels_only_when_due)
