# Faults on real processes

The simulation runs no sockets, threads, RocksDB or JVM start-up. `larkspur chaos` is for those.

## Cutting links without root

A proxy for each pair of nodes needs each node to have its own list of addresses, and a node that joins is known to all by one. A switch
inside the node would ship fault code in the product. So each node binds its peer port on 127.0.0.1 and is known by the same port on
127.0.0.2, where one proxy listens. The proxy learns who dialled from the greeting, and holds bytes back by direction.

It first ran on virtual threads. In one run of two, on JDK 25.0.3 with only the first compiler, threads that entered a synchronized method
as the cables closed died with `IncompatibleClassChangeError`. The cause was not found. It has not recurred on platform threads.

## Wrong guesses

- *Ready means at rest.* In the first run a SIGKILL stalled accepts for 0.3 s, less than an election takes. Its node had probably not got its
  leaderships back from the fault before. Each fault now waits until every node leads. Three more such figures came in the next run,
  with three shards, and were not explained. A later one was a node that had just halted on a bad checksum, so rest is now checked again after the pause.

## What it found

Every run kept every promise. All were on four cores of a busy machine, at 100 or 200 orders/s.

| Fault | Seen when found | Cause |
|---|---|---|
| Damage in several stores of one node | 5 and 7 halts in a row, each stalling its shards | Each start rebuilt only the store that had failed |
| A rolling restart, once the directory placed leaders | Stalls of 0.9 to 1.5 s on 10 to 16 shards in 4 runs of 4, against 0.2 s before | A node exited during hand-overs, and left groups with no leader |
| A node that hears no peer | 2.3 to 3.0 s in 4 runs of 4, and in 2 of 3 when cut off both ways, though others led after 1.3 s | It answered clients' probes, and held their requests for 3 s |
