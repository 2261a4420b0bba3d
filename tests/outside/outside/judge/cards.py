"""What docs/checkout.md promises of another card. A token says what its bank and its shopper do.

`effects` sees to it that an earlier hold has ended before the next card gets one.
"""

from itertools import groupby

from ..record import Call, Entry, Letter
from .checkouts import had_its_renewal_declined
from .evidence import Evidence, Order, group
from .restores import forgotten
from .verdicts import Verdicts

VERDICTS = ("authorized", "declined", "action_required")


def _authorizations(order: Order) -> list[Entry]:
    """Those that reached a bank, in their order."""
    return [entry for entry in order.entries if entry.operation == "authorize" and entry.result in VERDICTS]


def _card(entry: Entry) -> str:
    return entry.contents["payment_token"]


def each_card_is_tried_once_and_in_its_turn(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in (order for order in evidence.orders.values() if order.tries() > 1):
        calls, first = _authorizations(order), order.intent.body["payment_token"]
        story = order.intent, *order.cards, *order.entries
        turns = [card for card, _ in groupby(map(_card, calls))]
        verdicts.expect("D27", len(turns) <= order.tries(), "more cards than tries", *story)
        verdicts.expect("D27", len(turns) == len(set(turns)), "went back to an earlier card", *story)
        given = all(_card(entry) == first or order.given_at(_card(entry)) < entry.at for entry in calls)
        verdicts.expect("D27", given, "a card that was never given, or was refused", *story)
        declined = group((entry for entry in calls if entry.result == "declined"), _card)
        # A decline that was never heard leaves the order stuck, and its replay tries that card again.
        once = all(evidence.asked("replay", order) < again.at for each in declined.values() for again in each[1:])
        verdicts.expect("D27", once, "a declined card was tried again", *story)


def _may_have_found_it_stuck(order: Order, call: Call) -> bool:
    """Its answer says so. Or that may have been lost, and the order was seen stuck, and never pending after it."""
    if call.views:
        return call.views[0].status == "stuck"
    later = [seen.view.status for seen in order.sightings if seen.start > call.end]
    was_stuck = any(seen.view.status in ("stuck", "replaying") for seen in order.sightings)
    return call.status in (0, 503) and was_stuck and "pending" not in later


def an_answer_tells_how_its_card_fared(evidence: Evidence, verdicts: Verdicts) -> None:
    """A card that finds its order stuck is kept for the replay, and its repeats get the same answer."""
    for call in (call for call in evidence.calls["card"] if call.views):
        order = evidence.orders[call.order]
        tried = any(_card(entry) == call.card and entry.at < call.end for entry in _authorizations(order))
        asked = [each for each in order.cards if each.card == call.card and each.start < call.end]
        kept = any(_may_have_found_it_stuck(order, each) for each in asked)
        verdicts.expect("D27", tried or kept, "202 for a card that was not tried", call, *order.entries)


def _was_ended_by_a_restore(evidence: Evidence, order: Order, last: Entry) -> bool:
    """A recovery ends the wait for another card, but not a challenge."""
    declined = any(entry.result == "declined" and entry.at >= last.at for entry in order.entries)
    shown = min(seen.end for seen in order.sightings if seen.view.status == "rejected")
    return declined and any(last.at < restore.restored_at < shown for restore in evidence.record.restores)


def only_the_last_card_rejects(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if order.tries() == 1 or not (calls := _authorizations(order)):
            continue
        rejected = [seen for seen in order.sightings if seen.view.reason == "payment_declined"]
        if not rejected:
            continue
        story, last = (order.intent, rejected[0], *order.entries), calls[-1]
        if had_its_renewal_declined(evidence, order):
            continue
        good = last.result == "authorized" or "_pass_" in _card(last)
        verdicts.expect("D27", not good, "declined although its last card was good", *story)
        if len({*map(_card, calls)}) < order.tries() and not _was_ended_by_a_restore(evidence, order, last):
            due = last.at + int(order.intent.body["payment"]["timeout"].removesuffix("s")) - evidence.slack_s
            verdicts.expect("D27", due < rejected[0].end, "declined with a try and time left", *story)


def only_a_restore_loses_a_card(evidence: Evidence, verdicts: Verdicts) -> None:
    for letter in filter(Letter.lacks_a_card, evidence.record.letters):
        order = evidence.orders[letter.order]
        lost = any(forgotten(evidence.record.restores, call.start, call.end) for call in order.cards)
        verdicts.expect("D27", lost, "an order has lost its card", letter, *order.cards, *order.entries)


CHECKS = (
    only_a_restore_loses_a_card,
    each_card_is_tried_once_and_in_its_turn,
    an_answer_tells_how_its_card_fared,
    only_the_last_card_rejects,
)
