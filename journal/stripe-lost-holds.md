# Finding the holds that a restored Stripe adapter has lost

## The problem

After a restore of its database the adapter denies calls that have executed. [It asked Stripe](bugs/bug-restored-adapter-charges-twice.md) in two ways: by the list of the token's customer before a hold, and by the search before a capture or void.
The search lags, and accounts in India have none. So a void answered `nothing` while the hold stood, and a replay with another customer's card charged again. A look-up asked nothing at all, so recovery never voided a hold that the nodes had not heard of.

## Options

| Option | Verdict |
|---|---|
| Nodes send the intent's id with each capture and void | It misses a hold that the nodes never heard of. Payment's step doesn't keep that id, so each order would store more bytes, and only from cluster version 6 |
| List the account at each start and reconnection | A restore behind a pooler, or `psql` with a dump, ends no connection |
| Each process checks that its last write is still there | Another process, or one that has just started, has written nothing |
| Go back only to the order's acceptance | That time is from a node's clock |
| **Read the account's list down to a stored mark, before everything that rests on a call's absence** | Chosen. The mark goes back with any restore, so nothing has to notice one. It needs no word from the nodes, so it holds at every cluster version |

Only the last was built. It replaces the search, the customers' lists and their copy. With it the first option would close no further case, unless somebody also erases an intent's metadata by hand.

## Why it leaves no gap

The database has every intent that was created before the mark. Four things could break that.

| Danger | Answer |
|---|---|
| Stripe lists an intent only after a later one, when the mark has passed it | A call confirms its intent only if the copy has it or the mark has not passed it. So every backup either has it or will list it. The mark trails by 2 s, which only makes such refusals rare |
| A restore falls between two pages, or between a page and its mark | A reading has a row that each page must find, and the mark moves only if it is still where the reading began, or later |
| A lost confirmation is still on its way | A lost intent that holds nothing is cancelled. A compare-and-set on its row keeps that from an intent which a live call has taken |
| The backup has a throttled try's intent under the key, whose next try made the hold | The hold replaces that plan, before a look-up could confirm the idle intent too |

A mark by id, as the old copy had, was the first design. It fails the first danger: after a restore the reading stops at a known id, and a late intent can lie just behind it.

Each intent's metadata now has the customer and the digest of the client's key. So a repeated key is blocked, and a returned refund is listed, although the database has lost the whole order. Stripe's events have a mark of the same kind.
Their memory used to be in the process, which a restore did not take back.

## What went wrong on the way

- The copy had two more unique indexes, in the style of the other tables. `ON CONFLICT` excuses only the index that it names, so a call and a reading that stored one intent at once failed, with every call that shared the reading.
  It passed the tests twice, and then failed 15 of 16 racing orders. One of 500 orders under load got a 503 on that build, and none afterwards.
- The test of a replay with another customer's card passed on the old adapter, because the fake ignored the list's filter. It fails there now.

## Cost

Measured on real processes and three cores, with 500 orders at 25 a second, against a fake that takes 200 ms for each request:

| | 0.5.0 | Now |
|---|---|---|
| Requests for the list | 500 | 89 |
| Requests to Stripe for an order | 4 | 3.2 |
| Median time of an authorization | 0.64 s | 0.81 s |

Calls share a reading, but must wait for one that began after they came. An order commits two more transactions in the adapter, and each reading three. The copy took about 300 bytes an intent with its indexes, in a table of 1,800 rows. The nodes pay nothing.

The first start reads the whole account, and authorizations wait for that. An account of 50,000 intents took 509 requests and 34 s on loopback, while an adapter of 0.5.0 served from the same database. That one also ran on the tables afterwards.
At three pages a second, a million intents would take an hour. A horizon of 31 days would shorten that, but would miss an older charge.

Every look-up now needs Stripe, and so does a recovery. Two regions must not share an account, since each would adopt the other's holds.

## Tests

`RestoredDatabaseTest` restores real dumps under a running adapter. Without the condition on the mark, `aRestoreInTheMiddleOfAReadingLeavesNoGap` fails.
`StripeAdapterIT.aHoldThatARestoredAdapterHasLostIsVoidedWithItsOrder` runs on real processes.
