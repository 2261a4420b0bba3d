# Six small faults after a restore

Model testers found them. Each test but that of B41 was marked as expected to fail before its fix.

| Bug | How it showed | Cause and fix | Test |
|---|---|---|---|
| B38 | An order that a recovery had cancelled read as if its customer had asked | Its wish had no reason. It is now `restored`, and the note's key says so for the next restore. That reason existed, so earlier releases and clients read it | `WrongAfterARestoreTest.anOrderThatIsCancelledForItsLostBasketSaysWhy` |
| B40 | A new challenge's event had the id of a lost one | The id counts the wait's openings, and a restore takes the count back. It now leaps with each timeline | `MisleadingFeedTest.aChallengeThatOpensAfterARestoreHasANewId` |
| B41 | A recovery was listed without an author | The request had none. It now carries one to the shard | `RecoveryAuthorTest` |
| B71 | After `--open-early`, one old order that had been refunded kept its shard closed | Taking a listed call read the order's sealed file. The call now waits in the order's note, and the order and its key are withheld until the file is back | `AbsentFileInARecoveryTest` |
| B74 | A returned refund read `refunded` again | An unreadable list passed for an empty one. A recovery now waits, as it does for a list that fails | `UnansweredRequestsTest.aReturnedRefundReadsFailedAfterARestoreThoughItsListWasUnreadableAtFirst` |
| B96 | A customer's list was out of order | A node and one provider that stepped together outvoted the other. Once all three have agreed, the node keeps that time while one provider still does. If two clocks are set right and the third is not, it stays wrong until the third follows or the node restarts | `WrongAfterARestoreTest.ordersOfTwoHistoriesAreListedNewestFirstThoughTheWarehousesClockSteppedWithTheNodes` |
