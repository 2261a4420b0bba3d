# Taking the stalls off the loop

[Traces](where-the-latency-goes.md) blamed most slow requests on collections, syncs, checkpoints and the compiler, and have the figures of each cure's prototype.

- Checkpoints, merges and a warm compiler run at nice 10.
- The young generation has 768 MiB, where it had 192.
- A forwarded request is answered as soon as its reply comes.
