"""Promises about a payment outage."""

import math
from bisect import bisect_left, bisect_right

from ..record import FINAL, Record
from .evidence import WAREHOUSE_CALLS, Evidence, Order, group
from .limits import KEPT_SHARE, LENDING_S, ROUNDS_S, SHORTEST_JITTER, STATUS_LAG_S
from .verdicts import Verdicts, tally_name

BACKLOG = ("sent", "known", "decided", "accepts", "refusals")


def tally_the_backlog(evidence: Evidence, verdicts: Verdicts) -> None:
    """The backlog is bounded from outside: an order is in it from its accept until its fate is decided."""
    for outage in evidence.record.periods("payment down"):
        sent, known, decided, accepts, refusals = (verdicts.tallies[tally_name(name, outage)] for name in BACKLOG)
        for order in evidence.orders.values():
            entered, left = _entered_the_backlog(evidence, order), _left_the_backlog(evidence, order)
            if entered < outage.end and left >= outage.start - STATUS_LAG_S:
                sent[entered] += 1
                known[order.known] += 1
                decided[left if left < outage.end else math.inf] += 1
        for call in evidence.placed_during(outage):
            if call.end < outage.end:
                verdicts.expect("P9", call.status, "no answer", call)
                if call.code == "backlog_full":
                    refusals[call.start, call.end] += 1
                elif call.views:
                    accepts[call.end] += 1
    for calm in evidence.record.periods("recovered"):
        for call in evidence.placed_during(calm):
            verdicts.expect("P8", call.code != "backlog_full", "still refused with payment healthy", call)


def _entered_the_backlog(evidence: Evidence, order: Order) -> float:
    """When it was first sent without being refused."""
    calls = evidence.placings.get(order.intent.number, []) if order.intent else []
    return min((call.start for call in calls if call.code != "backlog_full"), default=order.sent)


def _left_the_backlog(evidence: Evidence, order: Order) -> float:
    """When a provider decided its fate, or an operator asked for its cancellation."""
    cancelled = order.audited and order.audited.status == "cancelled"
    return evidence.asked("cancel", order) if cancelled else order.decided()


def backlog_has_its_limit(record: Record, verdicts: Verdicts) -> None:
    limit, error_s = record.setup.backlog_limit, record.setup.clock_error_s
    for outage in record.periods("payment down"):
        sent, known, decided, accepts, refusals = (
            sorted(verdicts.tallies[tally_name(name, outage)].elements()) for name in BACKLOG
        )
        verdicts.expect("P9", refusals, "nothing was refused")
        for start, end in refusals:
            at_most = bisect_left(sent, end + error_s) - bisect_left(decided, start - STATUS_LAG_S)
            verdicts.expect("P8", at_most >= 0.9 * limit, "refused under 90% of the limit", at_most, (start, end))
        for end in accepts:
            at_least = bisect_right(known, end) - bisect_right(decided, end + error_s)
            verdicts.expect("P9", at_least <= limit, "accepted past the limit", at_least, end)


def no_shard_is_starved(evidence: Evidence, verdicts: Verdicts) -> None:
    kept = max(1, int(_share(evidence.record) * KEPT_SHARE))
    for outage in evidence.record.periods("payment down"):
        calls = group(evidence.placed_during(outage), lambda call: evidence.shard_of(call.customer))
        real = (order for order in evidence.orders.values() if order.intent)
        for shard, orders in group(real, lambda order: evidence.shard_of(order.intent.customer)).items():
            sent = sorted(_entered_the_backlog(evidence, order) for order in orders)
            decided = sorted(_left_the_backlog(evidence, order) for order in orders)
            for call in calls[shard]:
                if call.code == "backlog_full":
                    at_most = bisect_left(sent, call.end) - bisect_left(decided, call.start - STATUS_LAG_S)
                    verdicts.expect("D7", at_most >= kept, "refused under what a shard keeps", at_most, call)
                    if call.end < outage.end - LENDING_S:
                        verdicts.tallies[tally_name("full shards", outage)][shard] = 1


def _share(record: Record) -> float:
    return record.setup.backlog_limit / len(record.setup.shard_ends)


def no_allowance_is_lost(record: Record, verdicts: Verdicts) -> None:
    """Once every shard refuses, they must together come to hold all their shares, whoever has borrowed them."""
    shards = len(record.setup.shard_ends)
    for outage in record.periods("payment down"):
        if len(verdicts.tallies[tally_name("full shards", outage)]) == shards:
            held = verdicts.tallies[tally_name("decided", outage)][math.inf]
            whole = held >= shards * int(_share(record))
            verdicts.expect("D7", whole, "every shard refused, short of the whole limit", held, outage)


def waiting_is_shown(evidence: Evidence, verdicts: Verdicts) -> None:
    """An order may be found sold out or be cancelled meanwhile. Whether that is true is for `effects` to say."""
    budget_s = evidence.record.setup.budget_s
    for outage in evidence.record.periods("payment down"):
        for order in evidence.orders.values():
            for seen in order.sightings:
                if order.is_free() or seen.view.status in FINAL or order.sent < outage.start or seen.end > outage.end:
                    continue
                least_s, most_s = seen.start - order.known - STATUS_LAG_S, seen.end - order.sent
                if seen.view.status == "stuck":
                    verdicts.expect("P11", most_s > budget_s - STATUS_LAG_S, "stuck early", most_s, seen)
                    continue
                verdicts.expect("P11", least_s < budget_s, "not stuck after the budget", least_s, seen)
                if least_s > 0:
                    fewest, most = (
                        1 + bisect_left(ROUNDS_S, least_s),
                        2 + bisect_left(ROUNDS_S, most_s / SHORTEST_JITTER),
                    )
                    shown = seen.view.reason == "payment_unavailable" and fewest <= seen.view.attempt <= most
                    verdicts.expect("P10", shown, "no reason, or an attempt off the schedule", (fewest, most), seen)


def tally_the_calls(evidence: Evidence, verdicts: Verdicts) -> None:
    for outage in evidence.record.periods("payment down"):
        calls = (entry for entry in evidence.record.ledger if entry.operation not in WAREHOUSE_CALLS)
        times = (entry.received for entry in calls if outage.start < entry.received < outage.end)
        verdicts.tallies[tally_name("calls", outage)].update(int(at - outage.start) for at in times)


def retries_back_off(record: Record, verdicts: Verdicts) -> None:
    """Once an outage is noticed, a second of it may see a tenth as many calls as new orders, whatever the backlog."""
    for outage in record.periods("payment down"):
        calls = verdicts.tallies[tally_name("calls", outage)]
        for second in range(STATUS_LAG_S, int(outage.end - outage.start)):
            few = calls[second] <= record.setup.rate / 10
            verdicts.expect("P21", few, "many calls to a provider that is down", second, calls[second])


CHECKS = (tally_the_backlog, no_shard_is_starved, waiting_is_shown, tally_the_calls)
CONCLUSIONS = (backlog_has_its_limit, no_allowance_is_lost, retries_back_off)
