# Retries and readings grew with time

**Found by** a model reviewer, by reading (B74).

**How it showed.** While an adapter was down, each change of a setting added another request to it every five seconds. Each hour, a node told every refund that had ever come back to its order again, and new ones waited behind those.

**Causes.** Each change began a chain of retries of its own. The hourly reading moved the only cursor back to the list's start.

**Fix.** A region has one retry, which later changes join. The hourly review has a cursor of its own, comes after the news, and stops for the round once it has told 100 refunds.

**Tests.** `UnansweredRequestsTest.requestsToAnAdapterThatIsDownDoNotGrowWithTheChangesOfASetting` was an expected failure. `ReturnedRefundsTest` has the review. Neither was played on real processes.

**Cost.** A review takes a minute for each 100 refunds. A node that takes the work over for the first time still reads the whole list at once.
