# Bug 34: a `--feed` that reached an HTTP port ran every node out of memory

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With three addresses at which nginx answered, all three nodes exited with `OutOfMemoryError` within 40 s, and did so again at each restart.

**Cause.** Kafka's producer allocates what the first four bytes of an answer say. "HTTP" is 1,157 MiB, of a heap of 1,536. Kafka has known this as KAFKA-4090 for
years, and a proposed setting was not merged.

**Fix.** The producer gets a network client of our own. Before each connection it asks the address for its versions, through a selector that refuses a large answer,
and `status` names an address that answers otherwise than a broker. The connection itself then takes no answer above 16 MiB.

**Test.** `KafkaSinkTest`, with an HTTP answer and a TLS alert, with and without SASL. `FeedIT` still passes against a real broker with TLS and SASL.

## Wrong guesses

- The report suggested trying the bootstrap addresses before a producer is made. That misses the addresses that brokers advertise, and a program that takes a broker's port later,
  since a producer reconnects by itself for two minutes before it reports anything.
- A bounded selector alone looked enough. SASL's exchange reads its answers itself, with no bound, so the probe is needed too.
- The first probe queued its question before the TLS handshake had ended, which Kafka's channel does not allow. Every test with a stub passed, and `FeedIT` sent nothing.

**Cost.** One more connection for each that the producer makes. While an address is silent, the producer waits 3 s for it at each try and sends nothing else. The code uses
a constructor of `KafkaProducer` that is not public, so a new version of the library may need it changed; both tests would fail.
