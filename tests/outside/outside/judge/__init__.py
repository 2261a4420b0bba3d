"""Holds a record against the promises. It touches no process, socket or clock.

`examine` can take each shard's record alone. What needs the whole cluster it only tallies, for `conclude`.
"""

from ..record import Record
from . import (
    after_sales,
    amendments,
    answers,
    cards,
    checkouts,
    claims,
    effects,
    feed,
    holds,
    outages,
    refunds,
    refusals,
    returns,
    service,
    staff,
    waits,
    webhooks,
)
from .evidence import Evidence
from .restores import cut_short
from .verdicts import Verdicts

PARTS = (
    after_sales,
    amendments,
    answers,
    cards,
    checkouts,
    claims,
    effects,
    feed,
    holds,
    outages,
    refunds,
    refusals,
    returns,
    service,
    staff,
    waits,
    webhooks,
)
CHECKS = tuple(check for part in PARTS for check in part.CHECKS)
NEEDING_NO_AUDIT = (
    answers.no_read_denies_an_order,
    answers.status_moves_forward,
    answers.lists_lack_no_known_order,
    answers.only_the_owner_sees,
    answers.one_key_makes_one_order,
    answers.orders_are_as_sent,
    answers.operators_are_obeyed,
    answers.letters_are_needed,
    answers.waits_end_in_time,
    answers.answers_are_documented,
    answers.unavailable_has_a_cause,
    effects.nothing_happens_twice,
    effects.status_is_honest,
    effects.calls_are_as_ordered,
    holds.nothing_is_done_on_an_expired_hold,
    refusals.a_refusal_stands,
    returns.no_unit_counts_twice,
    staff.only_a_current_key_and_its_scopes_count,
    waits.waits_show_their_true_state,
)
CONCLUSIONS = (*effects.CONCLUSIONS, *outages.CONCLUSIONS, *service.CONCLUSIONS)


def examine(evidence: Evidence) -> Verdicts:
    verdicts = Verdicts()
    for check in CHECKS:
        check(evidence, verdicts)
    for probe in evidence.record.probes:
        verdicts.expect(*probe)
    return verdicts


def examine_the_forgotten(record: Record, verdicts: Verdicts) -> None:
    """What was said between a copy and its restore had to be true at the time."""
    for evidence in map(Evidence, cut_short(record)):
        evidence.trace_the_unseen()
        for check in NEEDING_NO_AUDIT:
            check(evidence, verdicts)


def conclude(record: Record, verdicts: Verdicts) -> Verdicts:
    """Of the record it reads only the setup, the faults and the stock."""
    for conclusion in CONCLUSIONS:
        conclusion(record, verdicts)
    return verdicts
