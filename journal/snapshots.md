# Snapshots of files, in rounds

A replica that is behind the leader's log needs a copy of a store that may be 2 GB. MicroRaft's snapshots are heap objects, so
ours go around it: the replica pulls RocksDB's files, swaps them in, and starts a new MicroRaft node as it would after a crash.

## Finishing under load

At the peak a node logs about 30 MB/s, so its 1 GiB of log lasts about as long as a large transfer. A replica could finish only to
find that it needs another, as SOFAJRaft did in [our trial](microraft.md).

- Keeping the log for as long as a transfer lasts would let one slow peer fill a small disk. We did not try it.
- We fetch in rounds instead. RocksDB's tables never change, so a later round fetches only new ones, and the first round that
  takes under 2 s is installed. This converges while the source makes files more slowly than it sends them. After six rounds
  the replica installs what it has.

Rounds alone left a race, which a change to how entries are sent exposed. A snapshot is as old as the last checkpoint, so even a
short round could arrive after the log had moved past it, and the replica then fetched everything again. In the simulated test
the first transfer (19 s) had always missed, and the second (25 s) had passed by luck. The log now keeps twice as much while a
snapshot is being sent.

The source reads its files through before the first round, so that it does not spread damage.

## Measured

[One run](../experiments/stores/README.md): a wiped follower, 192 MiB heaps, one core each, and 1,000 orders/s throughout.

| | |
|---|---|
| Fetched | 1,291 MiB, in 2 rounds and 35 s |
| Peak resident memory | 247 MiB on the receiver; 538 MiB on the source, over its whole life |
| Leader's commit p99 in each 5 s | 30 to 53 ms during the transfer, and 141 ms in the window of the install |
| The same afterwards | 14 to 21 ms |

The host was overloaded, and windows before the transfer were as bad, so the run does not show what a transfer costs in latency.
The simulation has a transfer that outlasts the whole log several times over, and cuts the power during random ones.
