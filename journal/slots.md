# Holding open orders in slots

## The problem

On 12 one-core machines the sale left the nodes 0% to 21% idle, and 3.5% of orders got no decision. [Tuning](cost-of-an-order.md) had stopped paying,
because the profile was flat. The cost was in the shape of the work. An order was 16 transactions, 27 keyed writes and 24 keyed reads, each of which
encoded or decoded a message, and its basket was logged eight times. A prototype that kept an open order in one place cost a quarter to a third as much.

## Options

Only the second was built. The others were turned down on paper, so they have no figures of ours.

| Option | For | Against |
|---|---|---|
| A replicated table of slots, with typed log records that followers apply and an image in each checkpoint, as in the prototype | The least log, about 300 bytes an order | A second state machine. Checkpoints, snapshots and the undoing of uncommitted entries would each need a second form, in the best-tested code that we have |
| **Slots as the leader's write-back cache, logged as ordinary rows** | Replication, storage and recovery don't change at all. A spilled order has the rows of 0.1.0, so old folders need no migration | Each change logs the whole record of about 100 bytes, and each replica does a hashed write for it |
| The old Protocol Buffers rows, cached decoded in a slot | Few changes to the rules | Every change would still build and encode a message, and the rules would keep their builders and string switches |

Three smaller choices followed from the second.

- **A slot lives exactly while it has a call in flight at a seal.** There is no timer, size limit or eviction policy to tune. Calls in flight were already bounded
  in number and bytes, so slots are too. An order that waits is spilled at once, and the same rules load it later. The price is that an order pays the old cost
  whenever it queues at a gate, which is when a node is busiest.
- **A slot's rows are keyed by a small number that is used again**, and not by the order. The number freed last is taken first, so replicas write to rows that are
  still in the CPU's cache, and a checkpoint sees only the slots that are open at that moment.
- **A new order gets an empty row in intake's table.** Lists scan that table, and without the row they would need an index of slots by customer.

The prototype's generation numbers were not needed. Events and calls hold the slot object itself, and one that has been spilled since is looked up by its key again.
The hand-over of verdicts to the next leader stayed, since without it every planned move would look up thousands of keys at the providers.

## What it gained alone

`bench/cost` with `flash` at 6,250 a second, in µs an order on three replicas. The machine's load was above 20 in both runs, and each is a single run, so only
large differences mean anything. The second also has the first changes to HTTP/2, JSON and ticks, which is why only these parts are shown.
[Performance](../docs/performance.md) has the figures from a quiet machine.

| Part | Before, f71fa36 | With slots, ac1c5c6 |
|---|---|---|
| Rows in memory | 51 | 22 |
| The engine | 49 | 33 |
| The services' rules | 25 | 26 |
| Stored orders | 22 | 23 |
| The collector | 9 | 4.5 |
| Together | 156 | 109 |

## Wrong guesses

- We expected about 100 µs from this step, as the prototype's switches had suggested, and got about half of that. Two fifths of what the rules and rows still cost is
  reads, lists and idempotency keys, which slots don't touch. Writing the records costs 10 µs, and now counts as the rules' and the engine's work.
- The step was to land in pieces. Typed events, typed calls and slots each changed every rule, so they went in as one commit. The simulation's first 300 seeds passed on
  it at the first try, probably because a spilled order has exactly the rows that the old engine had.
- The simulation's poison threw when a row was read, and a healthy order no longer reads any. It would have stopped testing most rules without failing. It now throws whenever a
  rule reads its state.
- A message that was renamed left its generated class behind, and broke the next build of any checkout that had been built before. Generated sources are now cleared first.
