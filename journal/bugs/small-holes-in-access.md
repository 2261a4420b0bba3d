# B26: small holes in access

**Found by** a model tester, who saw each once.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A new collector got the old one's `otlp-headers`. By the code, a new Kafka broker got the old ones' password | A secret was kept when its address changed | The request must give the secret again, which may be empty | `SettingsTogetherTest.aNewCollectorDoesNotGetTheOldOnesHeaders`, `newBrokersDoNotGetTheOldOnesPassword` |
| A staff token's `nbf` of 2^62 and a hugely negative `exp` were accepted, and a `sub` of 1.10 was recorded as 1.1 | Only customers' tokens were guarded against the library's arithmetic | Both kinds are read by `TokenClaims` | `StaffTest.aClaimThatWouldBeMisreadIsRefusedByItsName` |
| A token that is bound to a key passed as a bearer token | `cnf` was ignored | It is refused | The same |
| `"typ": "application/jwt"` was refused, and every bad `typ` or `crit` was blamed on the keys | One exception stood for all | The header is judged first, with a message for each fault | `StaffTest.aHeaderIsJudgedByThePartsThatMatter` |
| A Persian name got 401 | The zero-width joiners count as control characters | Those two are allowed | `StaffTest.aNameMayHaveAJoiner` |
| A node that had been paused listed waits to a withdrawn key | A node that is out of touch served every read but those of two paths | It serves only the listed reads about nodes | `StaffTest.aNodeThatIsOutOfTouchTellsOfTheNodesAndNotOfOrders` |

The manual now states the 30 s for which an expired token is taken.

Two items needed no change. `GET /v1/cluster` shows the scope `read` the backup's place, but that is a path or `s3://BUCKET/PREFIX`, which can hold no secret. The comment that said otherwise is corrected.
And the message about a lost secret ends in "see `larkspur node --help`" only because every message about a command line does. It has the steps itself.

**Cost.** A script that changes the collector or adds a broker must give the headers or the properties again.
