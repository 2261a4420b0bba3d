# The outside check took a promised `charge: unknown` for a lie

**Found by** the outside check, whose `partitions` broke P15 once on a machine that was also running CI. That record was lost.

**How it showed.** Orders read `charge: unknown` 4 s after node 1's restart, and node 2 restarted 8 s after node 1. It looked as if a shard had started cold with a node still dead.

**Cause.** Those times fit the logs' `Started node`, which follows the warm-up. In another run of the seed, the shards got their leaders 3.9 s after node 1's line, and node 2's came 8.1 s after node 1's.
The fault kills two of three nodes, which [is a cold start](bug-restore-in-turn-goes-unnoticed.md), and the manual then promises `unknown` to a read whose look-up takes over 2 s. The check allowed it only after a restart of all nodes, and passed as long as look-ups were quick.

With look-ups slowed to 2.2 s, P15 broke 5 times at 8418f306 and 148 times at b2bd2cb, and not before the first such fault. Confining the run to three cores did not show it.

**Wrong guess.** A false cold start, made by one of the commits in between.

**Fix.** The check marks the faults that restart most of a shard's replicas: those two, the directory's loss, a survivor's crash in a repair, and a twin's death with its leader. After one it allows `unknown` only for an earlier order,
on a shard that the fault did not spare, and only if the read took 2 s. With slow look-ups `partitions` then passes, with seven such reads.

**Test.** `test_a_restart_of_most_replicas_excuses_an_unknown_charge_only_after_the_wait`, which also has five records that must still fail.

**Cost.** None. The nodes are unchanged.
