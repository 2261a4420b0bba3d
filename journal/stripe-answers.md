# Every answer that Stripe may give

## The problem

The adapter expected only what its own fake answered. A model tester showed four results of that on real processes: a partial capture by hand read as paid in full, a pending refund never ended,
a hold without `capture_before` could not be voided, and a fault of one order read as an outage. The last was given only by its kind, so the work was to find every case of each kind.

The source was stripe-java 31.1.0, whose models are generated from Stripe's specification for the version 2025-12-15.clover. Its Javadoc lists each status and 182 error codes. The specification's own repository
was too large to fetch, and the library doesn't say which fields are required or which status goes with a code. So the adapter treats as optional every field but an object's id and a list's items, and takes each code with any 4xx.
Stripe itself was never asked.

## Whose fault an error is

The old rule knew a few faults of an order, and took all else for an outage. The new rule knows a few outages, and takes every other 4xx in Stripe's form for the fault of that one request.

| Cause | How it is known |
|---|---|
| Rate limit | 429, or the code `rate_limit` or `lock_timeout`. `card_decline_rate_limit_exceeded` is the card's, whatever its status |
| Stripe | No answer, 5xx, 408, 424, the type `api_error`, `idempotency_key_in_use`, or a body that is not Stripe's |
| Account | 401, `api_key_expired`, `platform_api_key_expired`, `secret_key_required`, `testmode_charges_only`, `tls_version_unsupported`, or a message about "required permissions" or "exists in live mode" |
| Request | Any other 4xx, known or not |

| Option for a 4xx of unknown cause | Verdict |
|---|---|
| An outage, as before | One bad order says `payment_unavailable` for 15 minutes while payment is well |
| A decline | It is final, so an unknown fault of the account would reject every order |
| Probe with a request that names no customer | It leaves stray intents, and the probe's own errors need the same judgement |
| **A dead letter with Stripe's code** | Chosen. An unknown fault of the account parks every order and pages, and one bulk replay mends that |

## Call by call

"Refused" is a 400 with `not_executed`, which gives a dead letter at once. "Pending" is [a 202](pending-calls.md). "Undecided" is a 409, which gives a dead letter after five minutes.
An asterisk marks what has changed.

| Call | Answer | Verdict |
|---|---|---|
| Any | Rate limit | 429. After a confirmation that may have executed, the key stays in doubt* |
| Create, confirm | Stripe's or the account's fault | An outage. A confirmation is in doubt |
| | `card_error`, with any 4xx | Declined. At creation it was an outage* |
| | One of 20 codes that blame the card or the amount | Declined* |
| | The parameter is the amount, currency, customer or card | Declined. At confirmation it was an outage* |
| | The card reads as removed, as another customer's, or as no card | Declined |
| | An unknown customer, and the database has no intent yet | Refused. It was an outage* |
| | Any other 4xx | Refused. It was an outage* |
| Confirm | A refusal, but the intent holds, as after a proxy's repeat | Authorized* |
| Confirm, read | `requires_capture`, `succeeded` | Authorized |
| | The same without a charge, its details, its card or `capture_before`, or with no real time there | Authorized for four days* |
| | `amount_capturable` below the amount | Cancelled and declined* |
| | `requires_payment_method`, with or without* its error | Declined |
| | `requires_action` | Cancelled and declined* |
| | `canceled` | Declined if it has an error*. Otherwise refused*, or closed in a look-up |
| | `processing`, no status, or an unknown one | Pending* |
| | `requires_confirmation` | Confirmed again once, and then cancelled and closed |
| Read | A 4xx for that intent, under a verified key | Pending for an authorization, and undecided otherwise* |
| Read, to verify the key | The latest intent fails | Four earlier ones are tried. It stopped every order of a new process* |
| List intents | An item has no metadata or date, or text that PostgreSQL can't store | Passed over* |
| | An item is dated ahead | The mark stays behind Stripe's `Date`* |
| | No `has_more` | Taken for more* |
| | Any error | An outage. The list names no customer, so no order can cause it* |
| Capture | `succeeded`, and the total was received, or is what refunds have left | Captured |
| | Another amount was received, in any status | Refused* |
| | The same, and all of it has been refunded | `no_hold`* |
| | `succeeded` without `amount_received` | The charge's `amount_captured` decides. Without that it is undecided, unless this very request succeeded* |
| | `canceled`, `requires_payment_method` | `no_hold` |
| | One of two codes for an expired hold, while the intent still stands | `no_hold`* |
| | `processing` | Pending* |
| | Any other status or refusal | Undecided |
| Cancel | `canceled` | Voided, or `already_captured` if anything was received* |
| | `succeeded` | `already_captured`, or voided if a capture of another amount has been refunded* |
| | `succeeded`, while the authorization's key is being closed | The key gets its verdict after all. It answered 503 for ever* |
| | `processing` | Pending* |
| | Any other refusal or status | Refused* |
| Refund | `succeeded` | Refunded, but undecided if its amount is another* |
| | `failed`, `canceled` | `not_refunded` |
| | `pending`, `requires_action` | Pending* |
| | No status*, or an unknown one | Undecided |
| | 400 or 402 of the request, as for a dispute or a low balance | `not_refunded`, unless Stripe lists it |
| | A 400 of the account*, 403, 404*, 409, 5xx | Undecided |
| Events | A refund reads `failed` or `canceled`* in `refund.failed`, `refund.updated`* or `charge.refund.updated`* | Listed as returned |
| | Its intent can't be read | It is no longer read. One such intent held up the whole list* |

A dispute changes no status. The charge did happen, and `amount_refunded` counts only the order's own refunds.

### A capture of another amount

| Option | Verdict |
|---|---|
| `no_hold` | The letter would tell the operator that a replay charges once, while the card has paid a part |
| A new result with the amount | The order would need a state "partly charged" in the API, the feed, the archive and recovery |
| **Refuse the capture** | Chosen. The order reads `charge: failed`, and its goods are not dispatched. A refund by hand and a replay then charge the total |

A full capture that has been refunded never counts as undone. Otherwise a restored cluster could void it and charge again.

A dead letter said only that the adapter had answered 400, since an adapter's free text may quote a token. A refusal now has a `refusal_code` of small letters, digits and underscores, which the letter shows.

## Tests

`StripeStatesTest` has the statuses and missing fields, and `StripeErrorsTest` the errors, with each of the 182 codes at creation and at confirmation. Of their 126 cases, 76 fail on the old adapter.
`StripeAdapterIT.oneOrdersFaultIsItsOwnAndAPartialCaptureIsNotPaidInFull` runs on real processes.

## What it costs, and what is not known

An ordinary order pays nothing. A refused confirmation costs up to two more reads.

- A 5xx or a 429 that lasts for one card still reads `payment_unavailable`. It is Stripe that fails there, and the gate keeps such orders apart.
- An order whose answer was lost first reads `payment_unavailable`, whatever its look-up then finds. So does a replay, for up to five minutes, if Stripe won't even show the intent that it must void.
- The four days were first written from memory. [Stripe's table of holds](https://docs.stripe.com/payments/place-a-hold-on-a-payment-method) bears them out: its shortest online window is Visa's for a merchant-initiated payment, at 4 days and 18 hours. Only in-person holds are shorter, and the adapter makes none. A hold that ends sooner gives `no_hold`, and no goods leave.
- The words "required permissions" come from memory too. If they are wrong, a key that may not write parks its orders, where it should make them wait.
