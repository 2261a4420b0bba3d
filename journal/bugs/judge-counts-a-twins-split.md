# The simulation held the cluster to a split that its twin had granted

This was a mistake of the harness. The product dropped no request.

- **Found by** a sweep of new seeds. About one in 2,400 failed with "The shards were to split to N, but there are M", such as 9312552 and 9353663.
- **Cause.** While a twin runs, it gets half of all requests. `SplitRequests` took any 2xx for the cluster's word, though the twin is then switched off and the cluster has never heard of the request.
  The check came with a5894d34. We first suspected 3143bc66, and a restore that undid the request. Neither had a part in it.
- **Fix.** The twin still gets such requests, but its answer counts as none. So the operator asks again while the storm lasts, and the cluster's own grant is judged as before.
- **Evidence.** Of 26 such seeds, 25 still failed at fe327fc1. In each of those the twin had given the grant, and all pass now. The other, 9318189, had shifted.
- **Test.** `JudgeTest.aSplitThatOnlyATwinGrantedIsAskedForAgain`.
