"""The judge's view of orders that wait."""

import unittest

from outside.record import Record, Wait

from .story import call, entry, honest_record, read
from .test_judge import judge

REVIEWED, TIMED_OUT = Wait("review", "passed"), Wait("grace", "passed", timed_out=True)


def waiting_record(timeout: str, then: str) -> Record:
    record = honest_record()
    record.intents[0].body["waits"] = [{"name": "review", "before": "stock", "timeout": timeout, "then": then}]
    return record


def passed(record: Record, at: float, status: int = 202, kind: str = "pass") -> Record:
    code = "wait_closed" if status == 409 else None
    record.calls.append(call(kind, at, status=status, code=code, order="good", name="review"))
    return record


def showing(record: Record, *at_the_end: Wait) -> Record:
    """The answers about `good` show its waits as ahead until it is confirmed."""
    ahead = tuple(Wait(wait.name, "ahead") for wait in at_the_end)
    for each in record.calls:
        for place, view in enumerate(each.views):
            if view.id == "good":
                each.views[place] = view._replace(waits=at_the_end if view.status == "confirmed" else ahead)
    return record


def twice_waiting(*at_the_end: Wait) -> Record:
    """`review` is passed at 1.7 s, and `grace` passes by itself."""
    record = passed(waiting_record("60s", "cancel"), at=1.7)
    record.intents[0].body["waits"].append({"name": "grace", "before": "shipping", "timeout": "0s", "then": "pass"})
    return showing(record, *at_the_end or (REVIEWED, TIMED_OUT))


def renewed(at: float, waits: bool = True) -> Record:
    """The hold of `good` lasts from 2 to 9, and is replaced with no replay."""
    record = showing(passed(waiting_record("60s", "cancel"), at=1.7), REVIEWED) if waits else honest_record()
    record.calls = [each for each in record.calls if (each.kind, each.order) != ("read", "good")]
    record.faults = [fault for fault in record.faults if fault.name != "poison"]
    audit = next(each for each in record.calls if each.kind == "audit")
    audit.views[2] = audit.views[2]._replace(replays=1)
    rest = (entry("good", name, 8 + step / 10) for step, name in enumerate(("reserve", "book", "capture", "dispatch")))
    again = entry("good", "void", at, undone=[20]), entry("good", "authorize", at + 0.1)
    record.ledger[:5] = [record.ledger[0]._replace(expires=9), *again, *rest]
    record.ledger.sort(key=lambda line: line.at)
    return record


def stories(record: Record) -> str:
    return "\n".join(judge(record).stories["D23"])


class WaitsTest(unittest.TestCase):
    def test_a_pass_or_a_timeout_lets_an_order_go_on(self) -> None:
        for record in (passed(waiting_record("60s", "cancel"), at=1), waiting_record("0s", "pass")):
            self.assertEqual("", stories(record))

    def test_nothing_else_does(self) -> None:
        for record in (
            waiting_record("60s", "pass"),
            waiting_record("0s", "cancel"),
            passed(waiting_record("60s", "cancel"), at=50),
            passed(waiting_record("60s", "cancel"), at=1, status=409),
        ):
            self.assertIn("went on", stories(record))

    def test_a_timeout_cancels_only_when_it_is_due_and_nobody_has_passed(self) -> None:
        for record, story in (
            (waiting_record("60s", "cancel"), "timed out early"),
            (waiting_record("1s", "pass"), "against its terms"),
            (passed(waiting_record("1s", "cancel"), at=1), "although its pass"),
            (passed(waiting_record("1s", "cancel"), at=1, kind="amend"), "although its pass"),
        ):
            record.calls.append(read(30, "good", status="cancelled", reason="wait_timed_out"))
            self.assertIn(story, stories(record))

    def test_only_a_waiting_order_renews_its_hold_unasked_and_only_near_its_end(self) -> None:
        self.assertEqual({}, judge(renewed(at=6.5)).stories)
        for record in (renewed(at=3.7), renewed(at=6.5, waits=False)):
            self.assertEqual({"P3", "P13"}, {*judge(record).broken})

    def test_a_pass_counts_only_for_its_own_wait(self) -> None:
        record = twice_waiting()
        self.assertEqual({}, judge(record).stories)
        record.intents[0].body["waits"][1]["timeout"] = "60s"
        self.assertIn("went on", stories(record))

    def test_a_wait_shows_its_true_state(self) -> None:
        unpassed, closed = twice_waiting(), twice_waiting()
        unpassed.calls.pop()
        closed.calls.append(read(1.65, "good", waits=(Wait("review", "closed"), Wait("grace", "ahead"))))
        for record, lie in (
            (twice_waiting(REVIEWED), "it is missing"),
            (twice_waiting(Wait("review", "open"), TIMED_OUT), "its pass was acknowledged"),
            (twice_waiting(REVIEWED, Wait("grace", "closed")), "has gone past it"),
            (twice_waiting(REVIEWED._replace(timed_out=True), TIMED_OUT), "against its terms"),
            (unpassed, "nobody has passed it"),
            (closed, "only if the order has ended"),
            (passed(twice_waiting(), at=3, status=409), "had not ended"),
        ):
            self.assertIn(lie, "\n".join(judge(record).stories["D26"]))
