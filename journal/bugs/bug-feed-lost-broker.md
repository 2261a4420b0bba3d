# One lost broker of three stopped a node's feed for two minutes

**Found by** an independent model tester of the clients and connectors.

**How it showed.** One of three brokers had its packets dropped for good. In 3 of 6 runs a node's events waited for two minutes or more, long after Kafka had new leaders.

**Cause.** The probe that keeps the producer from what is no broker ran on the producer's only thread, and took 3 s on a silent address. Kafka's client dates the failure from before the probe, so the pause before
its next try was already over. Each failed try also puts off the request for metadata. So it probed again and again, and never heard of the new leaders, until `delivery.timeout.ms` ended the producer.

**Fix.** The probe has a thread of its own, and to the producer the connection is being opened meanwhile (`ProbingSelector`). The reader's probes were already off the clients' threads.

**Not done.** Retiring a producer after 10 s of silence. A slow broker's sends would then never end.

**Test.** `KafkaSinkTest.aSendFollowsItsPartitionAwayFromALeaderThatIsSilent`. Before the fix its record expired. On real processes, sampled every 8 s, the longest wait was 40 s and 137 s in two runs before the fix,
and 25 to 41 s in 15 runs after it. One of the tester's stalls had no probes in its log. That was not seen again, and is not explained.

**Cost.** A short-lived thread for each connection. The wait that is left is the producer's `request.timeout.ms` on the dead connection. `status` says "no broker has answered" meanwhile, though only one is silent.

**A second cause.** That test later failed once, with its record expired after 40 s. The producer asks for metadata only in the pause before its next try of the silent broker, and each failed try puts that request off by a pause of its own.
Kafka's defaults make the second pause the longer one at first, and then both a second with random jitter, so it was left to chance. The defaults are now 250 ms at most for metadata, and 500 ms for a connection.
