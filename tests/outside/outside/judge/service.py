"""Promises about how little a fault or a move may cost those who shop meanwhile."""

import math
from bisect import bisect_left
from itertools import pairwise

from ..record import Call, Fault, Record
from .answers import UNDECIDED
from .evidence import Evidence, group
from .limits import MOVING_P99_S, SETTLING_LIMIT_S, STALL_LIMIT_S, UNNOTICED_S, WAIT_LIMIT_S
from .verdicts import Verdicts, percentile, tally_name

BESIDE_A_DEAD_MACHINE = "restarted beside a dead machine"


def poison_stays_put(evidence: Evidence, verdicts: Verdicts) -> None:
    for period in evidence.record.periods("poison"):
        for order in evidence.orders.values():
            if not (order.intent and period.start < order.sent < period.end):
                continue
            if order.intent.customer == evidence.record.setup.poison_customer or any(e.fault for e in order.entries):
                continue
            took_s = min([order.decided(), *(note.at for note in order.notes())]) - order.known
            never_stuck = all(seen.view.status != "stuck" and not seen.view.replays for seen in order.sightings)
            held = took_s < SETTLING_LIMIT_S and never_stuck
            verdicts.expect("P22", held, "a healthy order was held up", took_s, order.sightings[-1], *order.entries)


def _undecided(call: Call) -> bool:
    return (call.status, call.code) in UNDECIDED


def time_the_faults(evidence: Evidence, verdicts: Verdicts) -> None:
    decided = (c for c in evidence.calls["place"] if (c.views and not c.replayed) or c.code == "backlog_full")
    by_shard = group(decided, lambda call: evidence.shard_of(call.customer))
    decisions = {shard: sorted(call.end for call in by_shard[shard]) for shard in evidence.shards}
    for fault in evidence.node_faults:
        calls = group(evidence.placed_during(fault), lambda call: evidence.shard_of(call.customer))
        for shard in evidence.struck_by(fault):
            verdicts.tallies[tally_name("stall", fault)][_stall_s(fault, decisions[shard])] += 1
            verdicts.tallies[tally_name("wait", fault)][_wait_s(fault, decisions[shard], calls[shard])] += 1


def _stall_s(fault: Fault, decisions: list[float]) -> float:
    """The longest time in which a shard decided on no new order, through any node."""
    times = (at for at in decisions if fault.start < at < fault.end)
    return max(b - a for a, b in pairwise([fault.start, *times, fault.end]))


def _wait_s(fault: Fault, decisions: list[float], calls: list[Call]) -> float:
    """The longest time from an order sent through a sound node until its shard decided on any.

    Unlike a stall, it leaves out the time in which a quiet shard was sent nothing.
    """
    longest_s = 0.0
    for call in calls:
        # A node that is being restarted refuses connections, which says nothing about the shard.
        restarting = fault.planned and not call.status and call.end - call.start < 1
        if not (restarting or call.node in fault.victims or call.node in fault.other_victims):
            first = bisect_left(decisions, call.start)
            until = min(decisions[first : first + 1] + [fault.end if _undecided(call) else call.end])
            longest_s = max(longest_s, until - call.start)
    return longest_s


def longest_s(what: str, fault: Fault, verdicts: Verdicts) -> float:
    return max(verdicts.tallies[tally_name(what, fault)], default=0)


def shards_return_soon(record: Record, verdicts: Verdicts) -> None:
    for fault in record.faults:
        if fault.on_nodes and fault.leaves_majority:
            stall_s, wait_s = longest_s("stall", fault, verdicts), longest_s("wait", fault, verdicts)
            verdicts.expect("P23", stall_s < STALL_LIMIT_S, "a shard stalled", stall_s, fault)
            verdicts.expect("D10", wait_s < WAIT_LIMIT_S, "a shard kept orders waiting", wait_s, fault)


def tally_the_lookups(evidence: Evidence, verdicts: Verdicts) -> None:
    ledger = evidence.record.ledger
    verdicts.tallies["first provider fault"][min((e.received for e in ledger if e.fault), default=math.inf)] += 1
    lookups = [entry.received for entry in ledger if entry.operation == "lookup"]
    for fault in evidence.node_faults:
        if evidence.struck_by(fault):
            verdicts.tallies["lookups"][fault.name, fault.start] += sum(fault.start < at < fault.end for at in lookups)


def few_calls_are_repeated(record: Record, verdicts: Verdicts) -> None:
    """With sound providers, only a call in flight at a node fault needs a look-up: well under two seconds of orders."""
    for fault in record.faults:
        recovered = any(fault.start < restore.recovering_at < fault.end for restore in record.restores)
        if fault.on_nodes and not recovered and fault.end < min(verdicts.tallies["first provider fault"]):
            share = 1 if fault.struck is None else len(fault.struck) / len(record.setup.shard_ends)
            count = verdicts.tallies["lookups"][fault.name, fault.start]
            verdicts.expect("P23", count <= 2 * record.setup.rate * share, "many calls were looked up", count, fault)


def others_notice_nothing(evidence: Evidence, verdicts: Verdicts) -> None:
    for fault in evidence.node_faults:
        spared, story = set(fault.spared), f"'{fault.name}' reached a spared shard"
        for call in evidence.placed_during(fault):
            took_s = call.end - call.start
            if call.node in fault.victims:
                if fault.name.startswith("cut off"):
                    verdicts.expect("D10", took_s < WAIT_LIMIT_S, "a cut-off node held on to an order", fault, call)
            elif evidence.shard_of(call.customer) in spared and call.node not in fault.other_victims:
                served = not _undecided(call) or _needed_the_absent_archive(evidence, call)
                verdicts.expect("D11", served and took_s < UNNOTICED_S, story, took_s, fault, call)


def _needed_the_absent_archive(evidence: Evidence, call: Call) -> bool:
    """A repeated key's order may be archived. The archive can go away while an earlier fault's call is open."""
    repeated = any(earlier.views and earlier.end < call.start for earlier in evidence.placings[call.intent])
    periods = evidence.record.periods("archive away")
    overlapping = (away for away in periods if away.start < call.end and call.start < away.end)
    return repeated and call.status == 503 and any(evidence.may_need_the_archive(call, away) for away in overlapping)


def plans_fail_no_order(evidence: Evidence, verdicts: Verdicts) -> None:
    for fault in evidence.node_faults:
        if not fault.planned:
            continue
        placed = evidence.placed_during(fault)
        for calls in group(placed, lambda call: call.intent).values():
            failed = [call for call in calls if _undecided(call)]
            if fault.planned == "restart":
                failed = [call for call in failed if call.status or call.end - call.start > 1]
            twice = any(first.end < second.start for first in failed for second in failed)
            verdicts.expect("D12", not twice, f"an order failed twice in '{fault.name}'", fault, *failed)
        verdicts.tallies[tally_name("accept ms", fault)].update(int(1000 * (call.end - call.start)) for call in placed)


def accept_p99_s(fault: Fault, verdicts: Verdicts) -> float:
    """An order that got no decision counts with the time that it took."""
    return percentile(verdicts.tallies[tally_name("accept ms", fault)], 0.99) / 1000


def plans_slow_nobody(record: Record, verdicts: Verdicts) -> None:
    for fault in record.faults:
        if fault.planned:
            p99_s = accept_p99_s(fault, verdicts)
            verdicts.expect("D13", p99_s < MOVING_P99_S, "slow accepts", p99_s, fault)


def stand_ins_open_the_shards(evidence: Evidence, verdicts: Verdicts) -> None:
    for period in evidence.record.periods(BESIDE_A_DEAD_MACHINE):
        accepted = (call for call in evidence.placed_during(period) if call.views and call.end < period.end)
        open_again = {evidence.shard_of(call.customer) for call in accepted if not call.replayed}
        for shard in evidence.shards:
            verdicts.expect("D32", shard in open_again, "a shard stayed closed beside a dead machine", shard, period)


CHECKS = (
    stand_ins_open_the_shards,
    poison_stays_put,
    time_the_faults,
    tally_the_lookups,
    others_notice_nothing,
    plans_fail_no_order,
)
CONCLUSIONS = (shards_return_soon, few_calls_are_repeated, plans_slow_nobody)
