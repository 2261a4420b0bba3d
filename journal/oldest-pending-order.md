# The age of the oldest pending order

**Problem.** With payment held to two calls a second, the console said "Nothing needs attention" through 90 s and 358 answers of 429, while shoppers read "Delayed". It stayed green with both providers slow by 9 s, and with one order in 400 refused.
Every alarm judged rates or totals, and a small shop's trouble shows in neither. A model tester found this in a browser.

| Option | Why not, or why |
|---|---|
| An index of pending orders by stamp | Two more writes for each order, on the path that has no CPU to spare |
| The backlog divided by the rate of settling | It gives the mean, and misses the one order in 400 |
| Scan the rows | They are keyed by customer, and a backlog has five million |
| The age of the oldest task in each step | A task's age starts again at each step, so three steps of 9 s never show 27 |
| One count of the orders that were pending at some moment, taken again when it reaches zero | The age falls to zero each time although other orders are old, so an alarm flaps |
| **A short list of such counts** | An order that settles within seconds is in none. One that is in a cohort changes a number in a row that it writes anyway |

The age is a lower bound, so the alarm never cries early. Cohorts form every 5 s, and further apart as the oldest grows old, which keeps a day's outage under 80 of them. Orders in a replay are left out, since their stamp says nothing of when the replay began.
