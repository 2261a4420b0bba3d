"""Puts back what an order was placed with, in each answer that shows exactly its amendment.

The other checks then know the order as before. Whether it should be amended is for `amendments` to say.
"""

import math
from dataclasses import replace

from ..record import NO_INTENT, Intent, Record, View, after_erasure, digest, total


def as_placed(record: Record) -> Record:
    """A customer who amends has one order."""
    intents = {intent.customer: intent for intent in record.intents if intent.amendment}
    if not intents:
        return record
    erasures: dict[str, float] = {}
    for call in record.calls:
        if call.kind == "erase":
            erasures[call.customer] = min(call.start, erasures.get(call.customer, math.inf))
    restored_at = min((restore.restored_at for restore in record.restores), default=math.inf)

    def put_back(view: View, at: float) -> View:
        if not (view.amended and (intent := intents.get(view.customer))):
            return view
        may_lack_address = restored_at < at <= erasures.get(view.customer, math.inf)
        return _as_placed(view, intent, may_lack_address and "ship_to" in (intent.amendment or {}))

    calls = [call._replace(views=[put_back(view, call.end) for view in call.views]) for call in record.calls]
    return replace(record, calls=calls)


def _as_placed(view: View, intent: Intent, may_lack_address: bool) -> View:
    placed, amended = intent.body, intent.amended().body
    if view.total != total(amended):
        return view
    if view.digest == digest(amended) or (may_lack_address and view.digest == digest(amended | {"ship_to": None})):
        return view._replace(total=total(placed), digest=digest(placed), intent=intent.number, erased=False)
    if view.erased and view.digest == digest(after_erasure(amended)):
        return view._replace(total=total(placed), digest=digest(after_erasure(placed)))
    has_lost_its_basket = view.intent == NO_INTENT and not view.erased
    return view._replace(total=total(placed)) if has_lost_its_basket else view
