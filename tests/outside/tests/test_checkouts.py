"""The judge's view of challenges."""

import unittest

from outside.record import Record, Restore

from .story import call, entry, honest_record
from .test_judge import judge


def challenged_record(token: str, order: int = 0) -> Record:
    record = honest_record()
    record.intents[order].body.update(payment={"interactive": True, "timeout": "3s"}, payment_token=token)
    first = next(place for place, line in enumerate(record.ledger) if line.order == ("good", "bad")[order])
    record.ledger[first] = record.ledger[first]._replace(result="action_required")
    return record


def declined_record(token: str, *asked_at: float) -> Record:
    """The order `bad` is challenged at 3 s, and rejected."""
    record = challenged_record(token, order=1)
    record.ledger[:] = (line for line in record.ledger if line.order != "bad" or line.operation == "authorize")
    record.ledger += (entry("bad", "resume", at, executed=False, result="action_required") for at in asked_at)
    audit = record.calls[-1].views
    audit[1] = audit[1]._replace(reason="payment_declined")
    return record


def stories(record: Record) -> str:
    return "\n".join(judge(record).stories["D24"])


class CheckoutsTest(unittest.TestCase):
    def test_goods_wait_for_the_providers_word(self) -> None:
        timely, late = challenged_record("tok_challenge_pass_0"), challenged_record("tok_challenge_pass_0")
        timely.ledger.append(entry("good", "resume", 2.05, executed=False, result="authorized"))
        late.ledger.append(entry("good", "resume", 2.5, executed=False, result="authorized"))
        self.assertEqual("", stories(timely))
        self.assertIn("goods were reserved before", stories(late))

    def test_a_challenge_times_out_only_after_a_last_question(self) -> None:
        self.assertEqual("", stories(declined_record("tok_challenge_1", 6.1)))
        self.assertIn("nobody asked", stories(declined_record("tok_challenge_1", 4)))

    def test_a_passed_challenge_is_no_decline(self) -> None:
        self.assertIn("counted as declined", stories(declined_record("tok_challenge_pass_1", 6.1)))

    def test_a_restore_excuses_no_rejection(self) -> None:
        for voided_at in (45, 51):
            record = declined_record("tok_challenge_pass_1")
            record.restores.append(Restore(40, 50, 50.5))
            record.ledger.append(entry("bad", "void", voided_at, undone=[30]))
            self.assertIn("counted as declined", stories(record))

    def test_a_renewal_that_is_declined_needs_a_cause(self) -> None:
        record = declined_record("tok_challenge_pass_1")
        record.ledger.append(entry("bad", "resume", 4, executed=False, result="authorized"))
        record.ledger.append(entry("bad", "authorize", 9, executed=False, result="declined"))
        self.assertIn("counted as declined", stories(record))
        record.calls.append(call("replay", 8, order="bad"))
        self.assertEqual("", stories(record))
