# An interrupted recovery kept its dangerous options

**Found by** a model tester, from the code.

**How it showed.** In the simulation, a request with `forget_lost_orders` waited for a provider, and a second one came without it. The shard forgot the orders all the same.

**Cause.** `RecoveryRow.answer` merged each request into the stored one.

**Fix.** The latest request's options replace the stored ones.

**Test.** `RecoveryTest.aRecoveryThatIsAskedForAgainKeepsNoOptionOfTheEarlierRequest`.

**Cost.** None.
