# Rows that are not in the page cache

## The problem

A node has one thread for all its stores, and a read of a row file blocks it. A shopper's list reads old rows, and after some minutes of a sale the row files are larger than
the page cache. One slow read then delays every accept, heartbeat and provider's answer on that node. I suspected this of the slow seconds on the fleet, but
had not measured the reads themselves.

## The options

| Option | Why not |
|---|---|
| Every read on another thread | Two hand-overs on one core cost more than a cached read does, and nearly all reads are cached |
| A larger block cache | It takes memory from the page cache, which holds the same blocks compressed |
| **Ask the kernel whether the block is cached, and fetch it on another thread only if it is not** | Chosen. A shopper's read that misses is abandoned, the block is fetched, and the read starts again |

Only the last was built. Writes still read on the loop, because a transaction can't be left half done.

## What was measured

Three pinned nodes took 4,000 orders a second on an eight-core guest, old and new alternately. From the 110th second their row files were evicted ten times a second.

| Build | Accept p99, median second, before eviction | During eviction | List p99 during eviction |
|---|---|---|---|
| Reads on the loop | 39.4 and 39.2 ms | 38.9 and 37.9 ms | 43.0 and 41.4 ms |
| Misses fetched off the loop | 40.4 and 37.6 ms | 40.0 and 37.4 ms | 44.2 and 41.3 ms |

**That shows no gain, and no cost.** The old build did not suffer either, so the experiment did not reproduce the problem: after two minutes few reads reach a file, and a guest's
disk is served from its host's memory. I did not count the misses. The change stays because a stalled disk no longer stops the loop for a shopper's read.
A fair measurement needs a data set larger than memory and a disk with capped operations.
