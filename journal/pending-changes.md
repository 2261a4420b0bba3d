# Showing what waits for a note

[Notes](notes.md) kept a change hidden until a provider had heard of it, so that a restore could lose nothing that anybody had seen. That was the wrong trade. Outages are common and restores are rare,
and [a hidden refund gets entered twice](bugs/bug-hidden-refund-is-paid-twice.md). The options were compared by argument.

| Option | Why not, or why |
|---|---|
| Withdraw the wish after its 503 | The note may be on its way, and a recovery would act on it |
| Refuse a second refund while one waits | The first still shows nowhere, and its repeat under a new key is paid once payment is back |
| Answer reads with 503 while a wish waits | It hides the order during the very outage that it should explain |
| A new status of a refund | The Java client of 0.4.0 and generated clients fail on a value that they don't know |
| `pending`, and nothing else | A reader would take it for a refund that outlasts a restore |
| **`pending`, and an entry in the order's `pending_changes`** | Chosen. Old programs see the refund and count it. New ones can tell that it has no note yet, and the same list serves cancellations, dismissals and shipments |

The field is absent when nothing waits, so an ordinary order's JSON is as long as before. The feed still tells of a change only once it has its note.

## Recovery

Recovery used to drop a refund or shipment that had no note, since nobody knew of it. It now asks for the note again. Wished refunds give way only if the provider has others that leave no room in the total.

We first meant to drop a wish whenever the provider had any refund that the backup lacked. But notes back off, so after an outage a later refund's note can overtake an earlier one's, and the earlier refund had been shown.

A wish from after the backup is still lost, as its 503 allows. `verify` accepts that only for a refund that was listed in `pending_changes`, and only across a recovery.
