# A split waits for no timer

**The problem.** The outside check saw splits hold a shard for 100 to 550 ms, the longest when the child elected twice. The figures below are the slowest accept of a simulated cluster that goes from 3 shards to 12 at 200 orders a second.

| Build | With fast disks | With one node's syncs at 25 ms |
|---|---|---|
| Before | 177 ms | 206 ms |
| Only a head start for the preferred replica, in which the others ask nobody else for a pre-vote. Dropped | 177 | 272 |
| The child's commit wakes its parent, and a sync wakes a fork's checkpoint | 115 | 139 |
| **And the preferred replica stands as soon as a peer can hear it** | 35 | 139 |

**My wrong guess** was that the second election cost the time, because the preferred replica opened last. The head start did remove that election, and made shoppers wait longer: the parent can't go on until the child has committed, whoever leads it.

**The cause** showed in the times, which were all multiples of a pulse. A trace of the messages had all three replicas ready at once, and then silent until MicroRaft's first timer, up to 125 ms later. All three then stood together, so any could win.
The parent noticed the child's commit only at its next pulse, 62 ms after that. A child whose preferred node is slow may still elect twice, which is now the shorter way.

`SplitTest.aSplitWaitsForNoTimerOfRaft` holds the pause under 50 ms of simulated time.

**On real processes** one run of the outside check's `resharding` then kept the limit for planned moves. It broke another once: a child's orders waited 2.0 to 2.1 s during its first 3 s. Those are the times for which a group holds requests until
the providers have taken its fence, and that scenario's providers leave some requests hanging. Their ledgers don't record fences, so this cause is inferred.
