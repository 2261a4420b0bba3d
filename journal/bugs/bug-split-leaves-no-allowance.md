# A split left a shard full for good, with no orders in it

In seeds 8761892 and 8743950 a replay of everything never finished. The job was only the symptom: its shard had no backlog allowance, so it had no room for the job, and counted as full for new orders too.

In the first, the limit was 6. A shard with a share of 2 had lent one order's worth and then split, so one half got nothing. That half asked for a loan again and again, but only from the shards 1, 2 and 4 after it.
Allowance usually reaches those from the others, because they lend, run short and borrow in their turn. A shard with a share of 1 keeps all of it, so it never lends and never runs short. The spare unit stayed in a shard that nobody asked.

A shard with no allowance now asks every shard in turn, as one that owes part of a lowered limit already did. Always giving a job room for one order would have hidden the bug, and left the shard full.

`BacklogLimitTest` splits 24 shards during an outage under a limit of 48. Without the fix, four were still full two minutes after the outage.
