# Making the OpenAPI description work in generated clients

Every answer in the API's tests was checked against the description, and it still gave broken clients. A schema validator and a generator read the same file differently.

| Fault | Why no test saw it | Fix |
|---|---|---|
| `version` and `sequence` hold times in milliseconds, and were read into 32 bits | To a validator, `integer` has no width | Every integer has a format, and `RoutesTest` refuses one without |
| Starting a job answers 200 with a preview or 202 with a job, and the client read both as the first | Each answer matched its own status's schema | Both share `JobOrPreview`, and `RoutesTest` allows one success schema for an operation |
| The Java client's `setBearerToken` sets only one of the three bearer schemes, so the other roles' routes are sent no key | Nothing read the schemes but the test of roles | One scheme, with the role in each operation's requirement, as OpenAPI 3.1 allows |

For the job, a route of its own for the dry run would give cleaner types. But `?dry_run=true` has to go on working, and would then be either undescribed or still broken. `oneOf` leaves the caller to unwrap a union, which each generator does in its own way.
The shared schema changes nothing on the wire. Its cost is that a start's `id` is optional in the type.

## The check

`tests/openapi/test` generates OpenAPI Generator's default Java client, and makes each call with no key, a customer's token and both keys. It writes each answer out again and compares that with the wire, since a client can cut a number short without throwing.
The list of operations comes from the node, so a route without a call fails it. Dismissing an order, draining a node and declaring one gone are called where they must get 409. Their successes have the same types as a replay's and a resume's.

It is a Maven project outside the product's build, so `./larkspur` never downloads the generator. Its 145 tests took 7 s, and the whole script 58 s on three cores, with the first downloads. No other language's generator was tried.
