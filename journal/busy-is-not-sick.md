# A busy leader is not a sick one

## The problem

A slow node [hands its shards to faster peers](leaving-a-sick-node.md). It told a slow machine from a heavy load by its *price*: how busy it is for each byte of log. Reads and refusals log nothing, so a crowd of them made any leader look like a slow machine.
Its heir then had the same crowd, with colder code. Forwarded requests filled the links that heartbeats use, and the lead went on moving by elections. [The bug's entry](bugs/overloaded-shard-collapses-into-elections.md) has the runs.

## What counts as work

| Option | Why, or why not |
|---|---|
| Time each shard's requests | A slow machine takes longer too, which is the thing to be told apart |
| Time a fixed piece of work on each node | It misses a core that is shared in slices longer than the piece. Not built |
| Scale a shard's work by the share of its requests that were refused | Callers repeat a refused order several times, so a slow machine that had begun to shed would never again find an heir with room. Not built |
| **Count requests, refusals, rows and fetches as so many bytes of log** (`GroupWork`) | Chosen. A leader tells its followers, so that they know what they would take back |

The weights are estimates from the profiles of an order, and were not fitted. A fetch from the disk counts twice for an heir, whose cache is cold. That factor is a guess, and no run with a week of orders has tried it.

**My wrong guess was that the weights would be enough.** With them, the only shard of three half cores still moved, at a delay of 725 ms. The cause was not traced. That node was still compiling and was working on requests whose callers had gone, and nothing counts either. So most rules now need no weights:

| Rule | Why |
|---|---|
| A loaded node gives no shard to a peer that has never done as much work | A follower's low price says nothing of leading. Stolen time, a slow disk or a slow link still move a cluster's only shard |
| A peer that has refused requests in the last 5 s inherits nothing | It may sleep for half of the time, and yet has no room |
| A node that sheds counts as loaded, unless its disk or its link makes the delay | A later run moved the only shard from a node that was 58% busy, in turns of 49 ms |
| A loaded heir keeps what it has inherited for 30 s | It has probably inherited the overload |
| The other heir takes the shard only if that evens their counts, or both are nearly idle | The giver picks the less busy heir, and the one that the map prefers took the lead from it 0.1 s later |
| A shard that is most of its leader's work is taken back only at that leader's price | A node that has just started has a very low price |
| A node does not cut its rest short to return to the work that overloaded it | The estimate of its room takes the better of two prices, so it always seemed to fit |

I first allowed the second heir to take over only for the counts. `UnfitLeaderTest` then failed, since it expects an idle group to follow the map. And the last rule first also covered a node that had handed a shard on before it was slow, which left a sick peer without an heir in `SickNodeTest`.

**The price** is that a cluster's only shard now stays on a leader whose core another program takes, since only the host's steal is measured.

## Heartbeats pass requests

A link read up to 8 MiB in a turn and handled each message at once. A sender queued up to 32 MiB, and then dropped whatever came next, heartbeats too.

| Option | Why, or why not |
|---|---|
| A second connection for each peer | It doubles the packets, which take a quarter of a small machine's core. Release 0.6.0 would take it for a replacement of the first |
| Heartbeats from another thread | A node whose loop hangs would never be replaced |
| Longer timeouts under load | A dead leader would be replaced later |
| **Forwarded requests and their replies give way, on both ends** | Chosen. The reader handles them for 10 ms of a turn and queues the rest (`ForwardedQueue`). The sender holds them back once 1 MiB is unsent |

No message, timeout or rule of Raft has changed, and the network could always reorder messages, so no model needed a change. A follower's own late loop was already not counted as its leader's silence.

These two changes alone did not end the elections. Hundreds of megabytes of waiting requests made young collections take 0.7 to 1.3 s on half a core, and a leader that stands still for that long can't be told from a frozen one.
That ended only once nodes shed every kind of request where it comes in.
