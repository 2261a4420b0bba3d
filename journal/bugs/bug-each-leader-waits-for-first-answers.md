# Each new leader held orders for the providers' first answers

After a cold start a shard holds requests for up to 3 s, until the providers have answered its request for a fence. An old copy is then usually closed before it has served anybody.

The outside check killed all nodes, and the warehouse left one such request unanswered for 10 s. It then killed a leader. The shard had a new one in 60 ms, but shoppers waited 2.13 s, against a promise of 2.
The 3 s counted from the start of each term, so every new leader began the wait again.

| Option | Trouble |
|---|---|
| Only the leader of the cold start waits | A cold start's first leader often hands over within milliseconds, and its successor would serve an old copy at once |
| Store the time of the cold start | A group has no elapsed clock of its own, and the time of day can be stepped |
| A leader that has waited the 3 s out says so in the fence's row (chosen) | A failover within those 3 s begins them again |

The row is written only if a fence is still missing by then, so a healthy start writes nothing more. A cold start clears the mark, and so does a split for its new shard. Calls still wait in each term,
since that costs no shopper an answer. `FirstAnswersTest` failed before, with 2.02 s.
