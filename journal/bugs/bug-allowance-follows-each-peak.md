# A short disk's allowance followed each peak of the spare room

**Found by** tracing a test that had been loosened. `FullDiskTest` looks for a [scout](bug-pending-orders-stand-still-on-a-short-disk.md) between 140 and 165 s into an outage of the warehouse. In seed 2 none came, and the test was made to wait 150 s longer.

**How it showed.** A trace of each authorization had all six shards use up their allowance in the first 14 s. Between 106 and 116 s they sent nine more orders to the warehouse, which had been refusing everything all along. Those were retried for their whole budget of 120 s, so the first scout came at 256 s.

**Cause.** The allowance was a part of the spare room at that instant. That room swings with checkpoints and merges: from 49,880 bytes a group to 95,614 and back. Each new peak let more orders through, and they kept their room when the peak had gone. The shards ended with twice their allowance in stuck orders.

**Fix.** An allowance that has been used up for a second stays so until an order gets through (`LaterSteps`). The second is there because a group's own writes take the room of the current pulse. Seeds 1 to 8 all have their scouts in the 25 s again.

**What that uncovered.** The peaks had sometimes hidden [the rest of an older bug](bug-one-bad-scout-stops-a-shard.md). With no health check, a bad scout now held up 213 to 335 sound orders in all eight seeds. So a scout that gets no verdict is now followed by another after 30 s, whatever the health check says. The pause doubles each time, and a verdict lets the next order go at once.

**Test.** `FullDiskTest.oneBadOrderThatGoesAheadHoldsUpNoOtherWithoutAHealthCheck` has its window of 25 s back, and is no longer an expected failure.

**Cost.** In a long outage on a short disk, each shard sends about six more orders to get stuck in the first hour, and one more each time that the outage doubles.

## Bad orders that take the whole allowance (K40)

Scouts began only once an order had got stuck. So bad orders that filled the allowance at a provider with no health check held their shard up for one retry budget.

**Fix.** The pauses now begin with the first call that fails on a short disk. That alone failed four older tests: by the time that orders got stuck the pause had grown, and the earlier scouts were still being retried, so none came when it used to. The pauses therefore start over at the first stuck order.

**Test.** `FullDiskTest.badOrdersThatTakeAllTheRoomHoldUpNoOtherWithoutAHealthCheck` was an expected failure. On real processes, in `experiments/finds/outages/bad_orders_take_the_room.py` (at commit 185d7e7a), 449 sound orders were still held up after two minutes before. Now all have gone on within 47 s.

**Cost.** By the code, each shard sends about five more orders to get stuck in the first 15 minutes of an outage on a short disk. Sound orders still wait for the next scout, which is 30 s or as long as the failures have lasted, and then go one at a time.
