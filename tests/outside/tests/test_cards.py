"""The judge's view of further cards."""

import unittest

from outside.record import Entry, Letter, Record, Restore

from .story import call, entry, honest_record, read, view
from .test_judge import judge

DECLINED = {"executed": False, "result": "declined"}


def tried(card: str, at: float, order: str = "good", **changes: object) -> Entry:
    line = entry(order, "authorize", at, **changes)
    return line._replace(contents=line.contents | {"payment_token": card})


def second_card(*earlier: Entry, tries: int = 2, status: int = 202) -> Record:
    """The first card of `good` is declined, and the one that its shopper gives at 1.9 s holds."""
    record = honest_record()
    record.intents[0].body["payment"] = {"interactive": True, "timeout": "3s", "tries": tries}
    record.ledger[:1] = [*(earlier or [tried("tok_0", 1.2, **DECLINED)]), tried("tok_b", 2)]
    answer = [view("good")] if status == 202 else []
    record.calls.append(call("card", 1.9, *answer, end=2.05, status=status, order="good", card="tok_b"))
    return record


def declined_at(at: float, *more: Entry) -> Record:
    """The first of the two cards that `bad` may try is declined at 3 s."""
    record = honest_record()
    record.intents[1].body["payment"] = {"interactive": True, "timeout": "3s", "tries": 2}
    record.ledger[5:10] = [tried("tok_1", 3, "bad", **DECLINED), *more]
    record.calls.append(read(at, "bad", status="rejected", reason="payment_declined"))
    return record


def stories(record: Record, promise: str = "D27") -> str:
    return "\n".join(judge(record).stories[promise])


class CardsTest(unittest.TestCase):
    def test_a_card_may_follow_one_that_was_declined_or_voided(self) -> None:
        challenged = tried("tok_0", 1.2, result="action_required"), entry("good", "void", 1.8, undone=[12])
        for record in (second_card(), second_card(*challenged)):
            self.assertEqual({}, judge(record).stories)

    def test_but_never_a_live_hold(self) -> None:
        self.assertIn("authorize twice", stories(second_card(tried("tok_0", 1.2)), "P3"))

    def test_only_a_card_that_was_given_is_tried(self) -> None:
        self.assertIn("never given", stories(second_card(status=409)))
        self.assertIn("a call differs", stories(second_card(status=409), "P19"))

    def test_each_card_has_one_turn_within_the_tries(self) -> None:
        def declines(*cards: str) -> list[Entry]:
            return [tried(card, 1.1 + turn / 10, **DECLINED) for turn, card in enumerate(cards)]

        self.assertIn("more cards than tries", stories(second_card(*declines("tok_0", "tok_c"))))
        self.assertIn("went back", stories(second_card(*declines("tok_0", "tok_b", "tok_0"), tries=9)))
        self.assertIn("tried again", stories(second_card(*declines("tok_0", "tok_0"))))

    def test_a_202_needs_a_try(self) -> None:
        record = second_card()
        record.calls.append(call("card", 2.06, view("good"), status=202, order="good", card="tok_c"))
        self.assertIn("was not tried", stories(record))

    def test_only_an_answer_that_found_its_order_stuck_excuses_the_repeats(self) -> None:
        for first, wrong in (([view("good", status="stuck")], False), ([], True)):
            record = second_card()
            record.calls += [
                call("card", 1.3, *first, end=1.4, status=202 if first else 503, order="good", card="tok_c"),
                read(1.5, "good", status="stuck" if first else "pending"),
                read(1.7, "good", status="stuck"),
                call("card", 2.06, view("good"), status=202, order="good", card="tok_c"),
            ]
            self.assertEqual(wrong, "was not tried" in stories(record))

    def test_a_lost_answer_excuses_nothing_if_its_order_was_never_seen_stuck(self) -> None:
        for stuck in (False, True):
            record = second_card()
            record.calls += [
                call("card", 50, end=51, status=503, order="good", card="tok_c"),
                *([read(52, "good", status="stuck")] if stuck else []),
                call("card", 53, view("good", status="cancelled"), status=202, order="good", card="tok_c"),
            ]
            self.assertEqual(not stuck, "was not tried" in stories(record))

    def test_a_decline_rejects_only_when_no_try_or_no_time_is_left(self) -> None:
        self.assertEqual("", stories(declined_at(6.1)))
        self.assertIn("a try and time left", stories(declined_at(5)))
        self.assertIn("last card was good", stories(declined_at(9, tried("tok_1", 4, "bad"))))

    def test_a_restore_ends_the_wait_for_a_card_but_not_a_challenge(self) -> None:
        for result, wrong in (("declined", False), ("action_required", True)):
            record = declined_at(5)
            record.ledger[5] = record.ledger[5]._replace(result=result)
            record.restores.append(Restore(3.5, 4, 4.5))
            self.assertEqual(wrong, "a try and time left" in stories(record))

    def test_only_a_card_from_after_the_copy_may_be_lost(self) -> None:
        for copied_at, wrong in ((1, False), (3, True)):
            record = second_card()
            record.restores.append(Restore(copied_at, 4, 4.5))
            record.letters.append(Letter(5, 6, "payment", "ada", "good", "hold_expired", "no payment token was kept"))
            self.assertEqual(wrong, "has lost its card" in stories(record))
