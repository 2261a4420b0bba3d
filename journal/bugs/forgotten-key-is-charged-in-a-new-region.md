# After a change of regions, a forgotten key was charged and shipped twice

**Found by** a model tester, on 0.6.0.

**How it showed.** Six orders with the key `basket-1` were charged and archived, and both providers then got other regions. Each key was repeated after the nodes had forgotten it. Every customer who had moved was charged twice, and got two parcels.

**Cause.** For a key that is no UUIDv7, only the adapters' last guard stops the second order, and each adapter knows only its own.

**Fix.** Once a shard's regions have changed, such a key is searched for among the customer's archived orders, as an old UUIDv7 is. It gets `key_expired` if a confirmed order has it. After a rejected or cancelled one it makes a new order, as the guard would allow.

| Option | Why it was or wasn't taken |
|---|---|
| Never forget the keys of orders from before the change | It misses the keys that were forgotten before the change, which are most |
| Ask the former regions by digest before an order's first call | It needs a new request in every adapter, and ends when a former region is switched off |
| **Search the archive** | It needs nothing of the adapters, and the search exists |

**Test.** `RegionChangeTest.aForgottenKeyThatIsNoUuidIsNotChargedAgainInAnotherRegion`.

**Cost.** Only on a shard that has changed its regions and has dropped keys, and only for keys that are no UUIDv7. Such an order goes to its leader three times, and reads the archive if its customer has orders there. It gets 503 while that fails. I did not time it.
