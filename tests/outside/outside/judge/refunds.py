"""What docs/api.md promises of refunds. A 202 counts even if a restore came after it."""

from ..record import Call, Entry, Refund
from .evidence import Evidence, Order, group
from .returns import is_about_lines
from .verdicts import Verdicts

RESULTS = {"refunded": "refunded", "failed": "not_refunded"}


def one_key_makes_one_refund(evidence: Evidence, verdicts: Verdicts) -> None:
    answered = (call for call in evidence.calls["refund"] if call.refund)
    for calls in group(answered, lambda call: call.order).values():
        pairs = {(call.refund_key, call.refund.id) for call in calls}
        matched = len(pairs) == len({key for key, _ in pairs}) == len({made for _, made in pairs})
        verdicts.expect("D19", matched, "keys and refunds are not one to one", *calls)
        as_asked = all(call.amount in (None, call.refund.amount) for call in calls)
        verdicts.expect("D19", as_asked, "another amount than was asked for", *calls)


def refunds_are_paid_once_and_shown_truly(evidence: Evidence, verdicts: Verdicts) -> None:
    requests = group(evidence.calls["refund"], lambda call: call.order)
    for order in evidence.orders.values():
        asked = requests.get(order.id, [])
        paid = [entry for entry in order.entries if entry.executed and entry.operation == "refund"]
        if asked or paid:
            _judge_payments(order, asked, paid, verdicts)
        _judge_answers(order, asked, evidence.slack_s, verdicts)
        for refused in (call for call in asked if call.status == 409 and not is_about_lines(call)):
            verdicts.expect("D19", _deserved(refused, order, asked), "refused for no reason", refused, *asked)


def _deserved(refused: Call, order: Order, asked: list[Call]) -> bool:
    if any(call.refund and call.refund_key == refused.refund_key and call.end < refused.start for call in asked):
        return False
    if refused.code == "not_charged":
        return not any(seen.view.charge == "charged" and seen.end < refused.start for seen in order.sightings)
    total = order.latest().total
    others = (call for call in asked if call.status != 409 and call.refund_key != refused.refund_key)
    return sum({call.refund_key: call.amount or total for call in others}.values()) + (refused.amount or 1) > total


def _judge_payments(order: Order, asked: list[Call], paid: list[Entry], verdicts: Verdicts) -> None:
    once = len({entry.contents["refund"] for entry in paid}) == len(paid) <= len({call.refund_key for call in asked})
    verdicts.expect("D19", once, "paid twice, or unasked", *paid)
    captured = sum(effect.entry.contents["amount"] for effect in order.effects["capture"])
    verdicts.expect("D19", sum(entry.contents["amount"] for entry in paid) <= captured, "past the total", *paid)
    if end := order.audited:
        shown = {refund[:2] for refund in end.refunds if refund.status != "failed"}
        whole = shown == {*map(_named, paid)} and end.amount_refunded == sum(amount for _, amount in shown)
        verdicts.expect("D19", whole, "the order's refunds are not the ledger's", end, *paid)
        verdicts.expect("D19", all(refund.status in RESULTS for refund in end.refunds), "pending at the end", end)


def _judge_answers(order: Order, asked: list[Call], slack_s: float, verdicts: Verdicts) -> None:
    told = [(seen.end, refund) for seen in order.sightings for refund in seen.view.refunds]
    for at, refund in told + [(call.end, call.refund) for call in asked if call.refund]:
        by_then = (entry for entry in order.entries if entry.at <= at + slack_s)
        true = refund.status == "pending" or any(
            entry.result == RESULTS[refund.status] and _named(entry) == refund[:2] for entry in by_then
        )
        verdicts.expect("D19", true, "a status that the ledger lacks", refund, *order.entries)
        for later in (seen for seen in order.sightings if seen.start > at):
            kept = any(_may_follow(refund, shown) for shown in later.view.refunds)
            verdicts.expect("D19", kept, "a refund was lost or went back", refund, later)


def _named(entry: Entry) -> tuple[str, int]:
    return entry.contents["refund"], entry.contents["amount"]


def _may_follow(was: Refund, shown: Refund) -> bool:
    return was[:2] == shown[:2] and was.status in ("pending", shown.status)


CHECKS = (one_key_makes_one_refund, refunds_are_paid_once_and_shown_truly)
