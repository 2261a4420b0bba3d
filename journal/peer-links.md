# Links between nodes

## The problem

Any node may forward a request to any other, but works steadily with only a few. A mesh with four heartbeats a second would
have each of 1,000 nodes send 4,000 packets a second while idle, which is about half of a small core. Yet a dead
connection must be noticed, and a restarted peer reached quickly, or an election waits for it.

## The choice

- Whoever first has something to send dials. A message waits for one attempt, and attempts are 50 ms apart.
- A side that was sent something answers within 250 ms, with an empty frame if need be. Three seconds of silence after
  sending closes the link. An idle link sends nothing.
- When both sides dial at once, both links stay open and the traffic moves to one. Closing the loser would drop the first
  messages of a starting cluster, and refusing the newer would shut out a peer that had given up on the older.
- A hello names its process. A link from a new process closes those of the old one, so that what a node sent before it
  restarted is not read after what it says now.

The alternatives were argued, not measured.

## Measured

One node sent every 5 ms while its peer's network was closed and opened again 20 times, in one JVM on loopback. From opening to the
first message took 5 to 70 ms.
