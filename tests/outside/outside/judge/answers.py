"""Promises that the answers keep among themselves, whatever the ledgers say."""

import math
import zlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

from ..record import FINAL, Call, View, digest, total
from .evidence import WAREHOUSE_CALLS, Evidence, Order, Sighting, group
from .limits import NOTE_WAIT_S, RETURN_S, STALL_LIMIT_S, STATUS_LAG_S
from .restores import forgotten, goes_forward, recovered_between
from .verdicts import Verdicts

STEPS = {"payment": 0, "stock": 1, "shipping": 2, "done": 3}
CHARGES = {"uncharged": 0, "charging": 1, "charged": 2, "failed": 2}
PROVIDERS = ("payment", "warehouse")
REFUSALS = ("backlog_full", "storage_full", "limit_reached")
ABOUT_LINES = ((409, "too_many_units"), (409, "no_such_line"))  # which `returns` judges
ABOUT_AMENDMENTS = ("wait_closed", "wait_passed", "address_not_kept", "no_shortage", "not_amendable")
DOCUMENTED = {
    "place": {(202, None), (409, "limit_reached"), (422, "key_reused"), (503, "backlog_full"), (503, "storage_full")},
    "challenged": {(409, "stale_token")},
    "foreign": {(404, "not_found")},
    "forbidden": {(403, "forbidden")},
    "replay": {(202, None)},
    "replay_all": {(202, None)},
    "cancel": {(202, None), (409, "not_cancellable")},
    "pass": {(202, None), (409, "wait_closed")},
    "amend": {(202, None), *((409, code) for code in ABOUT_AMENDMENTS)},
    "card": {(202, None), (409, "no_card_needed")},
    "late": {(409, "stale_token"), (409, "limit_reached")},
    "unentitled": {(403, "forbidden")},
    "revoked": {(401, "unauthorized")},
    "wake": {(202, None)},
    "refund": {(202, None), (409, "not_charged"), (409, "refund_too_large"), *ABOUT_LINES},
    "ship": {(202, None), (409, "not_confirmed"), *ABOUT_LINES},
    "erase": {(202, None), (409, "not_erasable")},
}
UNDECIDED = {(0, None), (503, "unavailable"), (503, "overloaded")}
LACKING = "a listing lacks an order that was shown before it began"


def nothing_is_lost(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        verdicts.expect(
            "P2", order.audited, "the audit lacks an order", order.id, order.sightings[:1], order.entries[:1]
        )
        settled = order.audited and order.audited.status in FINAL
        if order.audited:
            verdicts.expect("P14", settled, "not final at the end", order.audited, *order.entries)
        if any(fault.start - 1 < order.accepted < fault.end for fault in evidence.node_faults):
            verdicts.expect("P1", settled, "accepted around a node fault, then lost or left open", order.sightings[-1])


def no_read_denies_an_order(evidence: Evidence, verdicts: Verdicts) -> None:
    for call in evidence.record.calls:
        denied = call.status == 404 or call.code == "order_unknown"
        if call.order and call.kind != "foreign" and (denied or call.status in (200, 202)):
            verdicts.expect("P2", not denied, f"{call.status} for an order that had been shown", call)


def status_moves_forward(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        first_of_state: dict[View, Sighting] = {}
        first_of_version: dict[int, Sighting] = {}
        for later in order.sightings:
            for earlier in first_of_state.values():
                if earlier.end < later.start:
                    follows = _may_follow(earlier.view, later.view, _failed_charges(order, later.end))
                    verdicts.expect("P6", follows, "went back", earlier, later)
            twin = first_of_version.setdefault(later.view.version, later)
            if twin is not later:
                verdicts.expect("D2", twin.view == later.view, "two states under one version", twin, later)
            first_of_state.setdefault(later.view, later)


def _failed_charges(order: Order, until: float) -> int:
    """Each refused capture allows one replay, and so does each decline that such a replay meets."""
    since = order.first("no_hold")
    return sum(since <= entry.at < until and entry.result in ("no_hold", "declined") for entry in order.entries)


def _may_follow(a: View, b: View, failed_charges: int) -> bool:
    charged_again = (a.charge, b.charge) == ("failed", "charging") and b.replays > a.replays
    if b.version < a.version or not (charged_again or CHARGES.get(a.charge, 0) <= CHARGES.get(b.charge, 0)):
        return False
    if not goes_forward(a, b):
        return False
    if a.status in FINAL:
        may_have_failed = a.charge == "failed" or (a.charge != "charged" and b.version > a.version + 1)
        unasked = min(failed_charges, a.charge == "charging")
        most_replays = failed_charges if a.status == "confirmed" and may_have_failed else unasked
        # Recovery parks a capture, and the order then says so until one more replay.
        parked = a.status == "confirmed" and a.charge != "charged" and b.uncounted
        same_reason = b.reason == a.reason or (parked and {a.reason, b.reason} == {"restored", None})
        return b.status == a.status and same_reason and b.replays - a.replays <= most_replays + parked
    if a.status == "stuck" and b.status not in ("stuck", "cancelled"):
        return b.replays > a.replays or (b.status in FINAL and recovered_between(a, b))
    return True


def lists_are_whole(evidence: Evidence, verdicts: Verdicts) -> None:
    """The audit's sequence must agree with real time, and every other listing must be a gapless part of it."""
    audits = {
        customer: [view.id for page in pages for view in page.views]
        for customer, pages in group(evidence.calls["audit"], lambda call: call.customer).items()
    }
    for customer, ids in audits.items():
        verdicts.expect("P7", len(ids) == len(set(ids)), "the audit repeats an order", customer)
        earliest_known = math.inf
        for order in map(evidence.orders.__getitem__, ids):
            verdicts.expect("P7", order.sent < earliest_known, "listed below an older order", order.audited)
            earliest_known = min(earliest_known, order.known)
    for pages in _walks(evidence):
        _check_walk(evidence, verdicts, pages, audits.get(pages[0].customer, []))


def lists_lack_no_known_order(evidence: Evidence, verdicts: Verdicts) -> None:
    """With no audit to give the sequence, a listing must have each order that is surely newer than its last."""
    seen = (order for order in evidence.orders.values() if order.sightings)
    by_customer = group(seen, lambda order: order.sightings[0].view.customer)
    for pages in _walks(evidence):
        listed = [evidence.orders[view.id] for page in pages for view in page.views]
        shown = {order.id for order in listed}
        since = listed[-1].known if pages[-1].more and listed else -math.inf
        due = (order for order in by_customer[pages[0].customer] if since < order.sent and order.known < pages[0].start)
        missing = [order.sightings[0] for order in due if order.id not in shown]
        verdicts.expect("P7", not missing, LACKING, *missing[:2], *pages)
        in_order = len(shown) == len(listed) and all(older.sent < newer.known for newer, older in pairwise(listed))
        verdicts.expect("P7", in_order, "repeated or unsorted", *pages)


def _walks(evidence: Evidence) -> Iterable[list[Call]]:
    return group((call for call in evidence.calls["list"] if call.status == 200), lambda call: call.walk).values()


def only_the_owner_sees(evidence: Evidence, verdicts: Verdicts) -> None:
    for call in evidence.record.calls:
        if call.kind == "forbidden":
            verdicts.expect("P7", not call.views, "shown to the holder of another customer's token", call)
        elif call.views or call.kind == "foreign":
            own = all(view.customer == call.customer and call.order in (None, view.id) for view in call.views)
            verdicts.expect("P7", own, "shown another order than the one asked for, or another customer's", call)


def _check_walk(evidence: Evidence, verdicts: Verdicts, pages: list[Call], audit: list[str]) -> None:
    listed = [view.id for page in pages for view in page.views]
    shown = set(listed)
    covered = audit[: audit.index(listed[-1]) + 1] if pages[-1].more and listed and listed[-1] in audit else audit
    unlisted = (evidence.orders[order] for order in covered if order not in shown)
    missing = [order.sightings[0] for order in unlisted if order.known < pages[0].start]
    verdicts.expect("P7", not missing, LACKING, *missing[:2], *pages)
    verdicts.expect("P7", listed == [order for order in covered if order in shown], "repeated or unsorted", *pages)


def one_key_makes_one_order(evidence: Evidence, verdicts: Verdicts) -> None:
    real = [order for order in evidence.orders.values() if order.intent]
    by_key = group(real, lambda order: (order.intent.customer, order.intent.key))
    for orders in by_key.values():
        traces = ((order.sightings or order.entries)[0] for order in orders)
        verdicts.expect("P17", len(orders) == 1, "two orders under one key", *traces)
    bodies = group(evidence.record.intents, lambda intent: (intent.customer, intent.key))
    for number, calls in evidence.placings.items():
        intent = evidence.intents[number]
        orders = by_key.get((intent.customer, intent.key), [])
        firsts = [call for call in calls if call.views and not call.replayed]
        verdicts.expect("P17", len(firsts) <= 1, "two answers without Idempotent-Replayed", *firsts)
        for call in calls:
            if call.views:
                verdicts.expect("P17", call.views[0].intent == number, "given the order of another body", intent, call)
            elif call.code == "key_reused":
                other = any(order.intent != intent and order.sent < call.end for order in orders)
                if not (orders or evidence.calls["audit"]):
                    # The other body's order may be one that neither a client nor a provider has heard of yet.
                    rivals = (rival.number for rival in bodies[intent.customer, intent.key] if rival != intent)
                    tries = (each for rival in rivals for each in evidence.placings.get(rival, []))
                    other = any(each.start < call.end and (each.status, each.code) in UNDECIDED for each in tries)
                verdicts.expect("P17", other, "key_reused, but no other body has the key", intent, call)
            elif call.code in REFUSALS:
                known = any(order.known < call.start for order in orders)
                verdicts.expect("P9", not known, "refused although its key has an order", intent, call)


def only_refused_keys_need_a_token(evidence: Evidence, verdicts: Verdicts) -> None:
    """A try that got no decision may have been refused. So may this very one, by a leader that then lost its place."""

    def key(call: Call) -> tuple[str | None, ...]:
        placing = None if call.intent is None else evidence.intents[call.intent].key
        return call.customer, placing, call.order, call.refund_key, call.shipment

    tries = (call for kind in ("place", "refund", "ship", "amend") for call in evidence.calls[kind])
    refused = group((call for call in tries if call.status in (0, 409, 503)), key)
    for call in evidence.calls["challenged"]:
        needed = any(each.start < call.end and each.start != call.start for each in refused[key(call)])
        needed = needed or not evidence.calm(call.start, call.end)
        verdicts.expect("D5", needed, "stale_token for a key that was never refused", call)


def orders_are_as_sent(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if not (order.sightings or evidence.calls["audit"] or any(order.effects.values())):
            continue  # a look-up or a void names no card, so with no audit nothing leads back to its request
        calls = evidence.placings.get(order.intent.number, []) if order.intent else []
        possible = any(call.status == 202 or (call.status, call.code) in UNDECIDED for call in calls)
        verdicts.expect("P18", possible, "never sent, or refused every time", order.id, *calls)
        if order.intent and order.sightings:
            body, first = order.intent.body, order.sightings[0].view
            sent = order.intent.customer, digest(body), total(body), first.accepted_at
            shown = {(view.customer, view.digest, view.total, view.accepted_at) for *_, view in order.sightings}
            verdicts.expect("P19", shown == {sent}, "shown with other content than was sent", order.intent, shown)


def operators_are_obeyed(evidence: Evidence, verdicts: Verdicts) -> None:
    for call in evidence.calls["replay"] + evidence.calls["cancel"]:
        if call.code == "not_cancellable" and (end := evidence.orders[call.order].audited):
            verdicts.expect("P13", end.status in ("confirmed", "rejected"), "a cancellation was refused", call, end)
        if not call.views:
            continue
        order = evidence.orders[call.order]
        if call.kind == "cancel":
            done = order.latest().status == "cancelled"
            verdicts.expect("P13", done, "an acknowledged cancellation did not hold", call, order.latest())
        else:
            stuck = [seen for seen in order.sightings if seen.end < call.start and seen.view.status == "stuck"]
            moved = not stuck or call.views[0].status != "stuck" or call.views[0].replays > stuck[-1].view.replays
            verdicts.expect("P13", moved, "an acknowledged replay did nothing", *stuck[-1:], call)
    for order in evidence.orders.values():
        if (end := order.latest()) and (end.replays or end.status in ("stuck", "cancelled")):
            if order.audited:
                verdicts.expect("P13", end.status != "stuck", "stuck at the end", end)
            asked = evidence.replays_asked(order)
            for seen in order.sightings:
                replays = seen.view.replays - order.own_replays(seen.end)
                if replays > 1:
                    most = sum(call.start < seen.end for call in asked)
                    verdicts.expect("P13", replays <= most, "more replays than were asked for", most, seen)
                cancelled = seen.view.status == "cancelled" and order.id not in evidence.record.returned
                timed_out = order.may_time_out() and seen.view.reason == "wait_timed_out"  # which D23 judges
                cancelled = cancelled and not timed_out and not evidence.may_have_lost_its_address(order, seen)
                for verb, done in (("replay", replays > 0), ("cancel", cancelled)):
                    if done:
                        verdicts.expect("P13", evidence.asked(verb, order) < seen.end, f"nobody asked to {verb}", seen)


def restores_charge_nobody_unasked(evidence: Evidence, verdicts: Verdicts) -> None:
    for restore in evidence.record.restores:
        for order in evidence.orders.values():
            known = [seen.end for seen in order.sightings] + [entry.received for entry in order.entries]
            if min(known, default=math.inf) > restore.restored_at:
                continue
            lost = (entry for entry in order.entries if entry.position and entry.operation != "lookup")
            if order.waits() and not any(forgotten([restore], entry.received, entry.received) for entry in lost):
                continue  # It has only waited since the copy, so the restore has lost nothing of it.
            asked = [call.start for call in evidence.replays_asked(order) if call.end > restore.restored_at]
            for entry in order.entries:
                if entry.executed and entry.operation in ("authorize", "capture") and entry.at > restore.recovering_at:
                    replayed = min(asked, default=math.inf) < entry.at
                    verdicts.expect("P13", replayed, "charged after a restore, with no replay", entry)


def restored_shards_stay_closed(evidence: Evidence, verdicts: Verdicts) -> None:
    for restore in evidence.record.restores:
        for call in evidence.record.calls:
            if restore.restored_at < call.start and call.end < restore.recovering_at and call.status:
                closed = call.status in (403, 503) and call.code not in REFUSALS
                closed = closed or (call.kind, call.status) == ("revoked", 401)
                verdicts.expect("D17", closed, "a restored shard answered before `recover`", call)


def letters_are_needed(evidence: Evidence, verdicts: Verdicts) -> None:
    """A final order may keep a letter only for a handler that throws, or for a capture that a recovery has parked."""
    for letter in evidence.record.letters:
        order = evidence.orders.get(letter.order)
        final = [seen for seen in order.sightings if seen.view.status in FINAL] if order else []
        since = letter.start - STATUS_LAG_S
        if final and final[0].end < since and evidence.calm(since, letter.end):
            explained = letter.reason == "processing_error" and letter.customer == evidence.record.setup.poison_customer
            recovered = any(restore.recovering_at < letter.end for restore in evidence.record.restores)
            parked = recovered and (letter.service, letter.reason) == ("payment", "restored")
            explained |= parked and order.first("booked") < letter.end and letter.start < order.first("captured")
            verdicts.expect("P13", explained, "a letter was left on a final order", letter, final[0], *order.entries)


def waits_end_in_time(evidence: Evidence, verdicts: Verdicts) -> None:
    for call in evidence.calls["wait"]:
        if not call.views or not evidence.calm(call.start, call.end):
            continue
        if call.views[0].version <= call.after_version:
            verdicts.expect("D3", call.end - call.start > call.wait_s - 0.05, "ended early with no change", call)
        changes = [seen for seen in evidence.orders[call.order].sightings if seen.view.version > call.after_version]
        missed = changes and max(changes[0].end, call.start) < call.end - 1.5
        verdicts.expect("D3", not missed, "went on for 1.5 s after another reader saw a change", *changes[:1], call)


def answers_are_documented(evidence: Evidence, verdicts: Verdicts) -> None:
    for call in evidence.record.calls:
        answer = call.status, call.code
        if call.status:
            known = answer in UNDECIDED or answer in DOCUMENTED.get(call.kind, {(200, None)})
            known = known or (answer == (503, "order_unknown") and _could_be_its_own(call))
            known = known and (call.code != "address_not_kept" or _may_have_lost_its_address(evidence, call))
            verdicts.expect("D33", known, "an answer that this request should not get", call)


def _may_have_lost_its_address(evidence: Evidence, call: Call) -> bool:
    """A restore can take an address only if an amendment of this order was sent before it."""
    first = min(other.start for other in evidence.calls["amend"] if other.order == call.order)
    erased = any(other.customer == call.customer and other.start < call.end for other in evidence.calls["erase"])
    restored = any(first < restore.restored_at < call.end for restore in evidence.record.restores)
    return erased or restored


def _could_be_its_own(call: Call) -> bool:
    """An id ends with its customer's bucket, so only a customer of that bucket could have lost such an order."""
    return call.kind == "foreign" and call.order.endswith(f"{zlib.crc32(call.customer.encode()) & 0xFFFF:04x}")


def unavailable_has_a_cause(evidence: Evidence, verdicts: Verdicts) -> None:
    """This also times the return from a fault that left no majority."""
    causes = [fault for fault in evidence.record.faults if fault.on_nodes or fault.name == "archive away"]
    times: dict[tuple[str, bool], list[float]] = defaultdict(list)  # by provider, and whether it was at fault
    for entry in sorted(evidence.record.ledger, key=lambda entry: entry.received):
        if entry.operation != "lookup":
            provider = "warehouse" if entry.operation in WAREHOUSE_CALLS else "payment"
            times[provider, bool(entry.fault)].append(entry.received)
    for call in evidence.record.calls:
        if call.code == "unavailable":
            since = call.start - STALL_LIMIT_S
            recent = (fault for fault in causes if fault.start < call.end and since < fault.end)
            caused = any(fault.on_nodes or evidence.may_need_the_archive(call, fault) for fault in recent)
            needed = _providers_needed(evidence, call, times["payment", False])
            troubled = any(_any_between(times[provider, True], call.start - RETURN_S, call.end) for provider in needed)
            caused = caused or ((troubled or _note_was_slow(evidence, call)) and _awaits_a_note(evidence, call))
            verdicts.expect("D5", caused, "unavailable with no fault to explain it", call)


def _providers_needed(evidence: Evidence, call: Call, payment_served: list[float]) -> tuple[str, ...]:
    """After a cold start a shipment also waits for payment, until that has served its shard once."""
    if call.kind != "ship":
        return ("payment",) if call.kind == "refund" else PROVIDERS
    cold = (fault for fault in evidence.node_faults if not fault.leaves_majority and fault.start < call.end)
    fenced = all(_any_between(payment_served, fault.end, call.start - RETURN_S) for fault in cold)
    return ("warehouse",) if fenced else PROVIDERS


def _note_was_slow(evidence: Evidence, call: Call) -> bool:
    """A sound provider's latency has a long tail too. The note's answer may come while the 503 is on its way."""
    entries = evidence.orders[call.order].entries if call.order in evidence.orders else []
    slow = (entry for entry in entries if "reason" in entry.contents and entry.took_s >= NOTE_WAIT_S)
    return any(note.received < call.end and call.start + NOTE_WAIT_S < note.received + note.took_s for note in slow)


def _any_between(times: list[float], start: float, end: float) -> bool:
    return bisect_left(times, start) < bisect_left(times, end)


def _awaits_a_note(evidence: Evidence, call: Call) -> bool:
    """A refund, a shipment or a cancellation needs a provider for its answer. A replay waits behind the latter."""
    if call.kind in ("refund", "ship"):
        return call.end - call.start >= NOTE_WAIT_S
    if call.kind not in ("cancel", "replay"):
        return False
    order = evidence.orders[call.order]
    noted = any(not note.fault and note.at < call.start - STATUS_LAG_S for note in order.notes())
    unnoted = evidence.asked("cancel", order) < call.end and not noted
    return unnoted and (call.kind == "replay" or call.end - call.start >= NOTE_WAIT_S)


CHECKS = (
    nothing_is_lost,
    no_read_denies_an_order,
    status_moves_forward,
    lists_are_whole,
    only_the_owner_sees,
    one_key_makes_one_order,
    only_refused_keys_need_a_token,
    orders_are_as_sent,
    operators_are_obeyed,
    restored_shards_stay_closed,
    restores_charge_nobody_unasked,
    letters_are_needed,
    waits_end_in_time,
    answers_are_documented,
    unavailable_has_a_cause,
)
