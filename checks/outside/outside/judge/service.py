"""Promises that are judged against thresholds. The thresholds are all here."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate, pairwise

from ..record import Call, Fault
from .answers import UNDECIDED
from .evidence import DECIDING_RESULTS, Evidence, group
from .verdicts import Verdicts

STALL_LIMIT_S = 3  # an election, and another if the vote is split
WAIT_LIMIT_S = 2  # from an order's first try until its shard decides on any
UNNOTICED_S = 1  # for an accept on a shard that a fault spared
MOVING_P99_S = 0.25
SETTLING_LIMIT_S = 5  # for a healthy order among poisoned ones
STATUS_LAG_S = 3  # how far attempt, reason and stuck may trail the clock
ROUNDS_S = tuple(accumulate((1, 2, 4, 8, 16, 32, 60)))
SHORTEST_JITTER = 0.6


def backlog_has_its_limit(evidence: Evidence, verdicts: Verdicts) -> None:
    """The backlog is bounded from outside: an order is in it from its accept until a provider decides its fate."""
    limit, orders = evidence.record.setup.backlog_limit, evidence.orders.values()
    for outage in evidence.periods("payment down"):
        sent = sorted(order.sent for order in orders)
        accepted = sorted(order.known for order in orders)
        decided = sorted(order.first(*DECIDING_RESULTS) for order in orders)
        calls = [call for call in evidence.calls["place"] if outage.start < call.start and call.end < outage.end]
        verdicts.expect("P9", any(call.code == "backlog_full" for call in calls), "nothing was refused")
        for call in calls:
            verdicts.expect("P9", call.status, "no answer", call)
            if call.code == "backlog_full":
                at_most = bisect_left(sent, call.end) - bisect_left(decided, call.start - STATUS_LAG_S)
                verdicts.expect("P8", at_most >= 0.9 * limit, "refused under 90% of the limit", at_most, call)
            elif call.views:
                at_least = bisect_right(accepted, call.end) - bisect_right(decided, call.end)
                verdicts.expect("P9", at_least <= limit, "accepted past the limit", at_least, call)
    for calm in evidence.periods("recovered"):
        for call in evidence.calls["place"]:
            if calm.start < call.start < calm.end:
                verdicts.expect("P8", call.code != "backlog_full", "still refused with payment healthy", call)


def shards_have_their_share(evidence: Evidence, verdicts: Verdicts) -> None:
    share = evidence.record.setup.backlog_limit / len(evidence.record.setup.shard_ends)
    for outage in evidence.periods("payment down"):
        calls = group(evidence.placed_during(outage), lambda call: evidence.shard_of(call.customer))
        real = (order for order in evidence.orders.values() if order.intent)
        for shard, orders in group(real, lambda order: evidence.shard_of(order.intent.customer)).items():
            sent = sorted(order.sent for order in orders)
            decided = sorted(order.first(*DECIDING_RESULTS) for order in orders)
            for call in calls[shard]:
                if call.code == "backlog_full":
                    at_most = bisect_left(sent, call.end) - bisect_left(decided, call.start - STATUS_LAG_S)
                    verdicts.expect("D7", at_most >= int(share), "refused under the shard's share", at_most, call)


def waiting_is_shown(evidence: Evidence, verdicts: Verdicts) -> None:
    budget_s = evidence.record.setup.budget_s
    for outage in evidence.periods("payment down"):
        for order in evidence.orders.values():
            for seen in order.sightings:
                if order.sent < outage.start or seen.end > outage.end:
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


def retries_back_off(evidence: Evidence, verdicts: Verdicts) -> None:
    """Once an outage is noticed, a second of it may see a tenth as many calls as new orders, whatever the backlog."""
    for outage in evidence.periods("payment down"):
        calls = group(evidence.record.ledger, lambda entry, start=outage.start: int(entry.received - start))
        for second in range(STATUS_LAG_S, int(outage.end - outage.start)):
            few = len(calls[second]) <= evidence.record.setup.rate / 10
            verdicts.expect("P21", few, "many calls to a provider that is down", second, len(calls[second]))


def poison_stays_put(evidence: Evidence, verdicts: Verdicts) -> None:
    for period in evidence.periods("poison"):
        for order in evidence.orders.values():
            if not (order.intent and period.start < order.sent < period.end):
                continue
            if order.intent.customer == evidence.record.setup.poison_customer or any(e.fault for e in order.entries):
                continue
            took_s = order.first(*DECIDING_RESULTS) - order.known
            never_stuck = all(seen.view.status != "stuck" and not seen.view.replays for seen in order.sightings)
            held = took_s < SETTLING_LIMIT_S and never_stuck
            verdicts.expect("P22", held, "a healthy order was held up", took_s, order.sightings[-1], *order.entries)


def stalls(evidence: Evidence) -> Iterator[tuple[Fault, float]]:
    """For each node fault, the longest time in which some shard decided on no new order, through any node."""
    ends = evidence.record.setup.shard_ends
    decided = (c for c in evidence.calls["place"] if (c.views and not c.replayed) or c.code == "backlog_full")
    by_shard = group(decided, lambda call: evidence.shard_of(call.customer))
    for fault in evidence.node_faults:
        longest_s = 0.0
        for shard in range(len(ends)):
            times = sorted(call.end for call in by_shard[shard] if fault.start < call.end < fault.end)
            longest_s = max(longest_s, *(b - a for a, b in pairwise([fault.start, *times, fault.end])))
        yield fault, longest_s


def faults_cost_little(evidence: Evidence, verdicts: Verdicts) -> None:
    for fault, stall_s in stalls(evidence):
        if fault.leaves_majority:
            verdicts.expect("P23", stall_s < STALL_LIMIT_S, "a shard stalled", stall_s, fault)
    if any(entry.fault for entry in evidence.record.ledger):
        return
    # With sound providers, only a call in flight at a node fault needs a look-up: well under two seconds of orders.
    for fault in evidence.node_faults:
        count = sum(e.operation == "lookup" and fault.start < e.received < fault.end for e in evidence.record.ledger)
        verdicts.expect("P23", count <= 2 * evidence.record.setup.rate, "many calls were looked up", count, fault)


def _undecided(call: Call) -> bool:
    return (call.status, call.code) in UNDECIDED


def waits(evidence: Evidence) -> Iterator[tuple[Fault, float]]:
    """For each node fault, the longest time from an order sent through a sound node until its shard decided on any.

    Unlike a stall, it leaves out the time in which a quiet shard was sent nothing.
    """
    decided = (c for c in evidence.calls["place"] if (c.views and not c.replayed) or c.code == "backlog_full")
    times = {
        shard: sorted(call.end for call in calls)
        for shard, calls in group(decided, lambda call: evidence.shard_of(call.customer)).items()
    }
    for fault in evidence.node_faults:
        longest_s = 0.0
        for call in evidence.placed_during(fault):
            # A node that is being restarted refuses connections, which says nothing about the shard.
            if call.node in fault.victims or (fault.planned and not call.status and call.end - call.start < 1):
                continue
            ends = times.get(evidence.shard_of(call.customer), [])
            until = min(ends[bisect_left(ends, call.start) :][:1] + [fault.end if _undecided(call) else call.end])
            longest_s = max(longest_s, until - call.start)
        yield fault, longest_s


def customers_wait_briefly(evidence: Evidence, verdicts: Verdicts) -> None:
    for fault, wait_s in waits(evidence):
        if fault.leaves_majority:
            verdicts.expect("D10", wait_s < WAIT_LIMIT_S, "a shard kept orders waiting", wait_s, fault)
        for call in evidence.placed_during(fault):
            took_s = call.end - call.start
            if call.node in fault.victims:
                if fault.name.startswith("cut off"):
                    verdicts.expect("D10", took_s < WAIT_LIMIT_S, "a cut-off node held on to an order", fault, call)
            elif evidence.shard_of(call.customer) in fault.spared:
                unnoticed = not _undecided(call) and took_s < UNNOTICED_S
                verdicts.expect("D11", unnoticed, f"'{fault.name}' reached a spared shard", took_s, fault, call)


def accept_p99_s(evidence: Evidence, fault: Fault) -> float:
    """An order that got no decision counts with the time that it took."""
    times = sorted(call.end - call.start for call in evidence.placed_during(fault))
    return times[int(0.99 * len(times))] if times else 0


def plans_fail_no_order(evidence: Evidence, verdicts: Verdicts) -> None:
    for fault in evidence.node_faults:
        if not fault.planned:
            continue
        for calls in group(evidence.placed_during(fault), lambda call: call.intent).values():
            failed = [call for call in calls if _undecided(call)]
            if fault.planned == "restart":
                failed = [call for call in failed if call.status or call.end - call.start > 1]
            twice = any(first.end < second.start for first in failed for second in failed)
            verdicts.expect("D12", not twice, f"an order failed twice in '{fault.name}'", fault, *failed)
        if fault.planned == "move":
            p99_s = accept_p99_s(evidence, fault)
            verdicts.expect("D13", p99_s < MOVING_P99_S, "slow accepts", p99_s, fault)


CHECKS = (
    backlog_has_its_limit,
    shards_have_their_share,
    waiting_is_shown,
    retries_back_off,
    poison_stays_put,
    faults_cost_little,
    customers_wait_briefly,
    plans_fail_no_order,
)
