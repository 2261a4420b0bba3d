# Reading Stripe's errors

Four bugs came from judging an error by its shape alone. Stripe documents few shapes, and the adapter has met only fakes. So each fix asks Stripe a second question, and lets that answer decide.

| The doubt | The second question | Turned down |
|---|---|---|
| Is an unconfirmed intent still at the bank? | [Confirm it again](bugs/look-up-makes-a-second-hold.md) | A longer time-out, which does nothing for a killed process. Waiting out a lease, which has no safe length. Repeating an idempotency key, which would repeat a saved 500 for a day |
| Is the customer unknown, or the key wrong? | [Read the database's latest intent](bugs/wrong-stripe-key-rejects-orders.md) | Storing the id from `/v1/account`. Tables of 0.4.0 have none, so a wrong key at the upgrade would be adopted |
| Is a bare 400 the card's fault? | [Read the card](bugs/removed-card-reads-as-outage.md) | Matching the message. Declining every 400, which would reject all orders over a fault of the account |
| Is a refusal an outage? | [Read the intent, or its refunds](bugs/refused-refund-is-never-parked.md) | A list of statuses, since a 503 can be either |

## What could be confirmed

| Shape | Source |
|---|---|
| 403 means that the key lacks a permission, 404 that the object doesn't exist, and 5xx an error at Stripe. `code` and `param` may be absent | docs.stripe.com/api/errors |
| A detached PaymentMethod has `customer: null`, and can never be used again | docs.stripe.com/api/payment_methods/detach |
| A key's first answer is repeated, also a 500 | docs.stripe.com/api/idempotent_requests |
| Some operations lock their object. A request that can't get the lock has 429 `lock_timeout`, and is not processed | Public copies of docs.stripe.com/rate-limits |
| Keys may be pruned once they are 24 hours old. Nothing is saved for a request that fails validation or conflicts with a running one | docs.stripe.com/idempotency |
| A 429, and a 401 for a missing key, come before the idempotency layer, so the key can be used again | docs.stripe.com/error-low-level |
| `refund.failed` is sent for every kind of refund since the release of 2024-10-28 | docs.stripe.com/changelog/acacia/2024-10-28/refund-webhook-update |
| Events are listed for 30 days, by `type`, each in the API version of its own time | docs.stripe.com/api/events, and libraries that are generated from Stripe's specification |
| A refund can go from `succeeded` to `failed`, and its event has its `payment_intent` and `metadata` | A recorded event among Zulip's test fixtures |

## What could not

Try these in a sandbox.

| Shape | What there is | If it is wrong |
|---|---|---|
| Two confirmations of one intent at once make one hold, and the later gets 400 or 429 | The page on locks doesn't list the operations | The card could get two holds. An intent is still captured once |
| An unknown customer gets `resource_missing` with the parameter `customer` | Users' reports show that code, with other parameters on other routes | The card is read, and that decides |
| A test key's error for a live object says `exists in live mode` | Users' reports from 2017 to 2024 | A sandbox's key on a sandbox's database declines live customers |
| A removed card is refused with a bare 400 | Another project's report | Any other 400 leads to the same decline |
| A detached card can still be read, also by a `card_` id | Nothing | `resource_missing` declines it too. Any other error leaves the order waiting |
| An account whose API version is older than 2024-10-28 gets `refund.failed` too | The changelog doesn't say | Its returned refunds still read `refunded` |
| A restricted key that may not read events gets 403 | The general meaning of 403 | Any error is logged. An empty list would hide returned refunds |
| A 403 or 404 is not saved under the request's key | Nothing | The refund stays `pending`, and is parked |
| Two refunds at once can't together pass the charge | The limit is documented, but not the race | A refund of over half the charge relies on its key, as before |

Later [every answer that Stripe's API allows](stripe-answers.md) was gone through. A refusal of unknown cause now parks its order, where it used to read as an outage.
