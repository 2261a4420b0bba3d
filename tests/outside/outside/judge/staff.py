"""What docs/staff.md promises. A restore loses the authors of the changes from after its backup."""

from .evidence import Evidence, group
from .restores import forgotten
from .verdicts import Verdicts


def only_a_current_key_and_its_scopes_count(evidence: Evidence, verdicts: Verdicts) -> None:
    for kind, story in (("unentitled", "a refund without its scope"), ("revoked", "a removed key was taken")):
        for call in (call for call in evidence.calls[kind] if call.status):
            verdicts.expect("D31", call.status // 100 != 2, story, call)


def refunds_name_their_authors(evidence: Evidence, verdicts: Verdicts) -> None:
    """All tries of a key have one author."""
    named = group((action for action in evidence.record.actions if action.verb == "refund"), lambda each: each.subject)
    authored = (call for call in evidence.calls["refund"] if call.by)
    for calls in group(authored, lambda call: (call.order, call.refund_key)).values():
        if made := next((call.refund for call in calls if call.refund), None):
            authors = [action.by for action in named[made.id]]
            lost = not authors and any(forgotten(evidence.record.restores, call.start, call.end) for call in calls)
            verdicts.expect("D31", lost or authors == [calls[0].by], "a refund's author is wrong", authors, *calls)


CHECKS = (only_a_current_key_and_its_scopes_count, refunds_name_their_authors)
