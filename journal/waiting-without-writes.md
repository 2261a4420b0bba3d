# Show attempts without writing them

## The problem

Ninety seconds of outage at the peak leave 2.25 million orders waiting, and each must show a rising `attempt`. Seven rounds
each, through payment's outbox and intake's row, would be about 16 million transactions in two stores: more work than the
healthy sale, at the moment when nothing is being achieved. But a reader's clock can't be used either. Two nodes would
disagree, and `attempt` and `version` would go back.

## Options

Compared by counting writes; only the last was built.

| | Writes in 90 s | Why not |
|---|---|---|
| An event for each round | About 16 million | The cost above |
| Intake asks the step on each read | 0 | A read would span two stores, and fail when either is down |
| Derive from the time of day | 0 | Not monotonic across nodes, and counts time in a healthy queue |
| Derive from a committed outage clock | 4 a second in each shard | |

## The choice

Each step's store keeps a clock that runs only while its gate finds the operation down, and publishes its ticks as ordinary
events. A task and an order each remember the clock's reading when they began. The difference is the time spent failing, which
gives both the budget and, through a schedule that is a pure function of the order's name, the attempt. `version` adds the
rounds and the number of times that the clock started or stopped. Any real change to the order first writes down what
readers may have derived, so nothing goes back.

Since tasks queue by age, those whose budget is spent are always at the head of the queue, and parking needs no timers.

## What was harder than expected

- **A shop that stays shut.** Once every order is parked, no call is left to probe with, so the provider is never seen to
  return, and stuck orders keep counting toward the limit. A look-up is no probe, because it can work while `authorize` is down.
  Authorizing a closed key would put calls for stuck orders in the ledger. We added a health request for each operation, used
  only when nothing else waits.
- **A new leader's gate knows nothing.** It would report "up" and open the shop past its limit. So "down" is inherited until
  this leader has had an answer.
- **An outage is noticed late.** The gate needs three seconds of silence to be sure, and the outside check saw the first orders
  show their rounds, and go stuck, that much late. Setting the clock back would have been as wrong for orders that came during
  those seconds. So the clock carries the unnoticed time apart, and each order counts only as much of it as it was there for.
- **Orders that fail by themselves.** The first plan spent their budget only during back-off waits. With 30% of orders failing
  and retries held to a share of the traffic, they would queue for many budgets before reading stuck. Their clock now runs from
  their first failure.
