# A restore failed on a slow link, or at two seconds of 503

**Found by** a model tester (K86).

**How it showed.** At 50 Mbit/s a sound backup of 472 MB failed after a minute. A bucket's 503 ended another restore within 0.1 s.

**Cause.** Twelve shards each read eight parts at once. The bucket's client has 50 connections, and waits 10 s for one. Nothing repeated a read beyond the client's own quick tries.

**Fix.** `RestoreSource` allows 8 downloads of parts and 40 other reads. It repeats a failed read for two minutes, but only once the store has answered, so a wrong key still fails at once.
More connections would not do: 96 parts that share a slow link all pass the limit on one call.

**Test.** `RestoreSourceTest`.

**Cost.** A very fast link carries 8 parts at once, where it carried 50. That was not timed.
