# Bounding an entry

## The problem

Only new orders looked at how much was uncommitted. Providers' answers did not, and each rewrites a basket two or three times. When a connection dropped with 1,300 calls
of 30 KB in flight, all failed in one tick, and the leader sealed an entry over the network's 64 MiB, synced it, and halted at every start. When payment returned to 8,000
orders of 62 KiB, the same answers filled the heap.

## The choice

| Option | Verdict |
|---|---|
| Cut an entry in two when it grows too large | It bounds the entry but not the heap, and a store that is held for a hand-over can't seal |
| Bound the calls in flight by their bytes times the worst amplification | It would allow about a tenth of a sale's calls |
| **Answers, the backlog and upkeep wait in one queue while the group has too much uncommitted** | Chosen. An answer is small, so waiting costs nothing, and one rule covers every source of writes |

An answer gives its permit back to the gate before it waits. Otherwise a node that had lost its peers would take its own queue for the provider's silence. New orders use the same
limit as answers: with a higher one, a flood of large orders would have kept answers waiting for good.

A replica that is slow to apply also kept every unapplied entry in the heap. It now keeps 2 MiB, and reads the rest back from the log.

An entry of 0.1.0 that is over the limit is dropped at the start. It could never be sent, so neither it nor anything after it has committed.
