# Idle groups sleep

Three nodes with 2,000 shards idled at 68% of a core, so a small cluster could not be given the shards that it would need later. The aim was a
fifth of that cost for each replica, with no slower failover.

## Where the time went

One of three nodes with 600 shards, sampled for 25 s. The providers were down in this profile, which adds some writes of the outage clock.

| Work | Share |
|---|---|
| The services' upkeep, 40 times a second for each group that the node leads | 28% |
| Heartbeats and their answers, and the entries that only save a clock | 36% |
| Sixteen pulses a second for each replica, with the scans for checkpoints and hand-overs | 19% |
| Checkpoints of those entries | 5% |

No single part was worth a factor of five, so all four had to stop.

## Options

| Option | Why, or why not |
|---|---|
| Slower heartbeats for idle groups | The first order after a quiet spell could meet a dead leader that nobody had noticed |
| One message that lists the idle groups | It saves parsing, but every replica still runs at every pulse |
| Freeze a group's clock while its peers' nodes are heard | Each wake-up loses part of a pulse, and the error adds up to a false election |
| **Count a node's last word as the group's heartbeat** | Chosen. A waking replica dates the heartbeat back to that word, so its timeout ends when it would have |

A leader with nothing under way marks its appends as quiescent. After a second both sides skip their pulses, and one heartbeat between the two nodes
stands for all their groups. Half a second of a node's silence wakes every replica. A group still sends one heartbeat of its own every 4 s,
and a node's word counts for 9 s at most, in case one replica has stopped in a node that runs. Only timers change, so Raft's safety is untouched.

A store with no call, no stored event and no write for 10 s does its upkeep every 4 s, and saves its clock every 5 minutes. A change of leader then loses
up to that much of the clock, which only makes keys last longer. Metrics ask an empty shard every 10 s.

## Result

Three nodes as processes, with 3 and with 600 shards, old and new at the same time on seven cores. The figures are the mean CPU of a node without its compiler
threads, over 10 s that began 80 s after readiness. Each is one run, and the parts were not measured apart.

| | 3 shards | 600 shards | For each replica | All 600 answer after a node freezes |
|---|---|---|---|---|
| Before | 2.49% | 18.37% | 0.0266% | 1.63 s |
| After | 1.64% | 4.33% | 0.0045% | 1.42 s |

## What went wrong first

- **Sleep was counted in pulses.** A late loop leaves pulses out, so a slow leader slept for 13 s and was deposed. The round of 4 s now follows the clock.
- **Both nodes sent heartbeats by themselves**, which made a third more packets than before. The leader's node now asks, and the other answers.
- **A shard that had lent its allowance fell asleep**, and asked only one lender every 4 s. A service can now say that it is not at rest.
