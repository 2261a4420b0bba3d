# Serving at once after a power cut

## The problem

The goal, when all nodes are killed in a sale: orders are accepted within 10 s, the limits hold within 30 s, and what a cold node can't take gets `overloaded` at once.
But every node [rehearsed](cold-nodes.md) before it started its replicas, so the shop stayed closed for half a minute. **The goal is still missed:** the first orders are accepted after 12 to 15 s, and the limits hold after 35 to 43 s.

## What was built

A rehearsal is worth its time only while other nodes serve, or nobody asks. `Opening` decides by that.

| Step | Why |
|---|---|
| A node that has run before starts its replicas first | Its peers' gates wait for it |
| Its port stays closed until its groups are led as planned, for 8 s at most | A refused connection costs nothing. A refused request costs the interpreter more than the node can spare |
| Admission begins at its floor, with no reserve | The reserve of 6,000 orders was meant for a hiccup of warm code |
| Groups go back to their planned leaders unpaced in the first 3 s | One node wins most of the elections, and gave them back one at a time under the flood |
| It rehearses only if fewer than 100 requests a second come in the next 5 s, and stops when more do | A cluster that restarts ahead of a sale still gets warm |
| `larkspur node` describes only its own command to picocli | The others took 0.7 s of the main thread |

## The runs

`bench/sick-node/run.py blackout` at 6,250 `flash` orders a second, on three one-core nodes. Times count from the kill. *Seen* is when a scrape of the metrics first showed an accept, which on a cold node is 2 to 4 s late.
Each row is one run. The rows also differ in other work on the cost of an order and the JVM's flags, so no step has been timed strictly by itself.

| Build | Port open | Seen | Limits hold | Undecided |
|---|---|---|---|---|
| Before, with a rehearsal of 20 s | 26 s | About 32 s | 56 s | 206,477 |
| Replicas first, and the port open at once | 6 s | 22 s | 48 s | 184,221 |
| The port closed until there are leaders, and no reserve. One node was profiled | 9 to 12 s | 16 s | Not in 40 s | 133,276 |
| And from the floor, with a head start for planned leaders | 10 to 11 s | 15 s | 35 s | 115,599 |
| Unpaced hand-overs in place of that, one command, and `PerMethodTrapLimit=1` | 12 to 13 s | 16 s | Not in 38 s | 161,674 |
| The same steps in a later build. One node was profiled | 11 to 13 s | 14 s | 39 s | 109,110 |
| And the nodes open together. `verify` passed | 12 to 13 s | 16 s | 37 s | 114,201 |
| The same on a busier machine. `verify` passed | 12 to 13 s | 16 s | 43 s | 134,714 |

Any order that is placed in the first ten seconds goes undecided, since the client gives up by then. On a connection of its own, `overloaded` took 13 to 14 ms in the median of the last two runs, and 79 and 191 ms at the p99.
On the load's busy connections, reads still waited up to 4 s in the first 7 s after the opening.

## What failed

- **Opening at once** was the first idea. The flood, the replay of the log and a rehearsal that had begun before any caller came then shared the core. The fences took 6 s, and links timed out.
- **A head start for planned leaders,** in which the others ask only them for a vote. One node still won 17 of 25 groups, probably because its logs were the longest.

## What is left is the JVM

Of the 6 s until the nodes connect, the two compilers take half, and loading classes a fifth. Then come 3 s in which a node [waits for a cluster that may still run](../docs/cluster.md#the-clusters-identity).
After the opening, the optimizing compiler takes 45% to 60% of the core for over 20 s. One cluster was killed four times in a row:

| | Connected | Port open | Seen | Limits hold | Undecided |
|---|---|---|---|---|---|
| As it is | 6 s | 11 to 13 s | 14.2 s | 39 s | 109,110 |
| The optimizing compiler at nice 15 for its first 15 s | 5 s | 8 to 13 s | 14.8 s | 43 s | 121,808 |
| Java's ahead-of-time cache | 4 s | 7 to 9 s | 11.2 s | 40 s | 73,589 |
| Both, for 12 s | 3 s | 8 s | 9.6 s | 43 s | 62,042 |

So the cache is the way to 10 s, and nothing tried reaches 30 s. It was made by one lone node's rehearsal under `-XX:AOTCacheOutput`, has 86 MB, and takes over half a minute for each build and JDK. The build doesn't make it yet.
Giving a thread its priority back needs a privilege that a node doesn't have.
