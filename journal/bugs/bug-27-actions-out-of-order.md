# Jobs and actions were out of order after a clock went back

**Found by** an independent model tester of the nodes' environment.

**Cause.** Lists from all shards were merged by the time of day.

**Fix.** Each action has a sequence number, which follows the time of day but is above the shard's last. A job is in every shard, so that orders jobs. An action on one order first asks all shards for their latest number, as a Lamport clock would. `at` and `started_at` still give the time of day.
Sorting by age on the stores' elapsed time needs no clock, but would misorder actions after any ordinary outage of one shard.

**Test.** `OperatorActionsTest`. **Cost.** An action on one order reads from every shard first, and waits up to 250 ms for those that are down.
