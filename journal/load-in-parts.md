# One sale from many machines

A sale of 400,000 orders/s needs dozens of machines for its load. They must send the workload as it is defined, cost the nodes
few packets, and give one result. These choices were argued, and only the chosen one was built.

**How to split.** Taking every n-th order is the obvious way, and the load's threads used to. Then every thread calls every node.
A connection that is flushed every 4 ms makes 250 round trips a second, which at 110 to 190 µs each is 3 to 5% of a one-core node.
Seven threads would take a quarter of each node, and a hundred would give nearly every request a packet of its own.

So parts and their threads take ranges of buckets, as shards do, and a node hears from one or two. All of a customer's requests
then share one history and one clock, so `verify` can run beside each part and no history moves. Splitting by the current leader
would suit any placement, but parts that saw different maps would send a customer twice or never.

The workload's reads through another node would have undone this, since a random node needs a connection to all. They go to
another leader that the thread already calls, or else to a follower. They are still forwarded, but over few links, which is
cheaper for the cluster than a random balancer in front of it would be.

**The distribution.** Giving each part its own Zipf distribution would make N hottest customers, and N sets of sale SKUs. Instead
every thread draws the customer of every order of the sale, and goes on only with its own. The parts together are exactly the
sale of one load, and a test compares their keys. That draw is work that grows with the whole sale on each thread. In a
sale of 400,000 orders/s, a thread with a thousandth of the customers used 17% of a core, its own orders included. At a million a
second it would be worth sharing the draw among a process's threads.

**The result.** Percentiles don't add, so each part stores a histogram of each kind for each second, and a load sums itself up
through the same code as `merge`. That also allowed the worst minute to begin at any second, which is stricter than minutes of the
clock: a test has two bad seconds that no fixed minute shows.

Clocks of separate machines may differ by tens of milliseconds, against a limit of 250 for settling. An order was accepted between
being due and being answered, so whatever its `accepted_at` lies outside those two is taken as the node's skew. Each provider's
time is summed on its own clock.
