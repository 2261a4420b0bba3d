# The adapter's health checks were wrong during and after an outage

**Found by** a model tester (B43 and B76).

| How it showed | Cause | Fix |
|---|---|---|
| Checks passed while Stripe answered with an empty 503 | Stripe's library throws an unchecked exception, which was taken for a bug of the adapter's | One HTTP client turns it into a failure of Stripe's |
| Under a role that may not create tables, checks failed from a full disk until a restart | The test for room created a table | Such a role adds rows and takes them back |
| Leases got 429 while Stripe hung | All routes shared one limit | The routes that need only the database have their own |

**Tests.** The three of `AdapterInAnOutageTest`, which were expected to fail.

**Cost.** An error without a body counts as an outage, whatever its status. The adapter can have twice as many requests under way.
