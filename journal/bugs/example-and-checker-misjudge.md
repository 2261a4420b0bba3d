# B48: the example kept an old total, and `check-provider` failed a sound warehouse

**Found by** two model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An order was amended from 3,000 to 2,000, and the search example's table kept 3,000 | Only an order's first event set its total | `order.amended` sets it too | `tests/pages/search-example.test.js` |
| A warehouse with exactly a million units of the test item failed the check | The check asks for a million on one line and one more on the next, and demanded that the first be short | It takes `1:0` too | `CheckProviderTest.aWarehouseWithExactlyAMillionUnitsPasses` |

The example still lists the seller of a dropped line. That is meant, since the line stays in the order with a quantity of 0.

**Cost.** None.
