# The client halted its caller's JVM, and some requests were outside the memory budget

**Found by** reading the manual and the journal. Each part was first shown by its test.

| Cause | Fix | Test |
|---|---|---|
| The client used the node's loop, which halts the process on any error | A loop can be given a handler. The client ends its open calls without a decision, and its next call starts a new `Session` from the last map. Closing it for good would have left a storefront with `Undecided` for ever | `OrderClientTest` |
| Operators' requests held pages and gathered answers uncounted | Each holds an allowance under its route's name until it is answered | `BudgetTest` |
| Every scrape of `/metrics`, which needs no key, built its own text | Scrapes that come together share one | `BudgetTest` |
| A head was counted only once it was whole. In HTTP/1.1, 16 KiB of tiny fields are thousands of objects | Both protocols count what they have not decoded, and each field as 128 bytes | `PartialHeadTest` |

**Still open: `mixed` in bench/stress.** It was not run, since the machine was shared and its times would have meant nothing. The cause that the earlier runs point to can be shown without a clock:
a node that is short of CPU turns away a shopper's sixth try as readily as a newcomer's first, so some get no decision. `CrowdTest` shows that, and is expected to fail.
Favouring repeated tries needs a node to remember whom it turned away, at the rate at which it does so, or to believe the caller. I built neither.
