# The console gave a false all-clear, and called actions failures that ran

**Found by** an independent model tester who used the pages in Chromium, a model tester of the operator's tools, and by reading the manual.

| How it showed | Cause | Fix |
|---|---|---|
| "Nothing needs attention" while every order got `storage_full` | `/v1/cluster` had no figure for refusals | Shards say whether they refuse, and nodes count their 503s. The console, `status`, a metric and an alert show it |
| The same while a provider's 429s let the backlog run away | Only a full stall was an alarm | An alarm when over 10 s of settling is unfinished |
| A green "Open" after a quiet shop's orders had all stuck | Recent counts fall to 0 of 0 | `LastCalls` remembers how the last ones ended. A new alert fires on a share of failed calls |
| Orders stuck with `hold_expired` were in no metric or alert | Two lists of reasons written by hand | The metric's list comes from the enum, and a test holds the alerts to it |
| "That didn't work" while 3,440 orders were being cancelled | Any failure was taken for a refusal, and jobs were listed every 20 s | No decision reads "It may have started", and jobs are listed at every reading for a while |
| Cancel was offered for refused captures, Dismiss was not, and unpaid orders read "Confirmed" | One set of verbs for all causes | Verbs and words by cause |
| Old jobs read "Running", or "No jobs yet.", while shards were down | A partial answer was shown as a whole one | The last known state, or "Unknown" |
| An error of Stop stayed above a finished job, a cancelled order stayed in the preview, and a replay that did nothing looked like success | State that nothing refreshed or checked | Each follows the next reading. Such a replay is no longer logged |

The smaller faults of the search form, the tabs, the dialog and the focus are mended too.

A model that audited the fix found three parts left:

| How it showed | Outcome |
|---|---|
| The console raised no alarm for a node past the first 100 | It reads every page (`pages.test.js`). Percentiles can't be joined, so that chart still says that it covers the first 100 |
| The counters of orders dropped a few seconds at each change of leader, since a node counted the difference between its own readings | A shard keeps what no node has counted yet, and its leader takes that (`OrderCountsTest`). It costs a small write every 2 s in a shard that has orders. With two nodes frozen in turn, the nodes counted 5,997 of 6,000 accepted, and 5,887 before. An answer that was lost still lost its count, so a node now says what it has counted, is told the rest again, and asks on after it has lost the lead. That adds up to 80 bytes to a shard's totals. What a node had counted and no scrape had read still dies with it, as with any counter |
| A replay job is `finished`, with all `done`, though its orders get stuck again | Not changed, on a second look too. `finished` says that each shard has done its part, and `done` that an order was replayed, and both are true. A job that waited for its orders would keep `dead-letters replay` for a whole retry budget in an outage, and scripts wait on that state. An order that sticks again has a new dead letter, which raises the alarm. The API's page now says so |

**Tests.** `tests/pages/console.test.js`, all of whose cases failed against the previous release; `logic.test.js`; `ClusterTest`, `StatusTest`, `OperatorActionsTest`; `deploy/alerts-test.yml`.

**Cost.** New fields in `/v1/cluster`, and more series of `larkspur_dead_letters`. After a bulk action the console lists jobs at every reading for 40 s.
