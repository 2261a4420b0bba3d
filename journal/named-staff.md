# Named staff, and who did what

[The guide](../docs/staff.md) has the rules.

## The provider's keys are a setting

| Option | Why it was or wasn't taken |
|---|---|
| Each node fetches the `jwks_uri` | Nodes would disagree for a while, and a cold start would depend on the identity provider. Staff need the console most during an outage |
| **The keys are a setting of the cluster** | Chosen. A removed key is then confirmed by every node and [marked at the providers](settings-through-a-restore.md), like any replaced key. A provider that rotates needs a timer |
| Signing in within the console | It needs sessions, redirects and a client secret on every node. Companies already run a proxy that does this |

A proxy adds the token to whatever the browser sends, as it would a cookie. So nodes refuse a change with a staff token that comes from another site's page.

## Authors are kept on the order

A shard's list of actions forgets, and has none of the storefront's. So each change of an order also adds a line to the order, in the change's own transaction, and goes to the archive with it. An order that nobody changes stores nothing.
Replays are the only change without a limit of their own, so an order keeps the latest twelve.

## The console's latencies

Each node keeps the last hour of the figures that its health checks read anyway, in steps of 30 s, and `/v1/latency` joins them. An order pays nothing, and a reload loses nothing. A node's history ends with its process.
Replicating it would have made the view depend on the groups that it is meant to explain.

## Where to go on

- Nodes could fetch the keys and propose them as the setting, which would spare the timer.
- The dispatch and an erasure in an order's timeline. An order stores one bit for each, and no time or author. A time for the dispatch would add bytes to every order, and a line without one could be false: the bit is also clear after a dismissal, and for an order of cluster version 5. An erasure's time and author are in `/v1/actions`.
- A limit on the amount that a `refund` scope may return.
