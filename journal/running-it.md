# Restarts, logs, traces and the release

## Telling a service manager when to give up

A node halts with 70 on a bad checksum and must be started again. One that has been declared gone halted with 70 too, and then
failed with 1 at every start, so `Restart=on-failure` would have looped for ever.

| Option | Verdict |
|---|---|
| A limit on starts | It also gives up on trouble that passes, such as a full disk or no member to join |
| A special code from the halt itself | The loop in `transport` would have to know a case of the directory's |
| **The start reads the saved map, and exits with 78** | The map is saved before the halt, so it costs one restart and a three-line check |

`deploy/supervise` has the same rules, and a test runs it.

## Logs in an outage

The guess was that an outage would be too loud. It was silent: no code logged a failed call, or the gate's state. Logging from the gate
would put a line on every change of its mind, so the node compares its own report every 2 s instead, which bounds the rate. A 90 s
outage at 300 orders/s then gave 2, 2 and 3 lines on three nodes. JSON is Logback's own encoder, which needs no new library but gives
the time as a number.

## Counting settled orders

Each shard has exact totals, but only its leader reports them, so as a series they would fall to 0 on one node and jump on another, and
`rate` would show a spike at each failover. A node therefore counts only the growth that it sees while it leads. Against a load of 300
orders/s, Prometheus showed at most 308.

## Traces

A node passes a `traceparent` on and makes no spans. Spans would need an exporter, a queue and a thread on a node that has one core.
The trace travels in each envelope and call, since the steps keep no row of an order before they call. Intake keeps it in the part of
the row that goes when the order is final. The 85 rows that `StoredFormatsTest` writes, which have no trace, were the same bytes before
and after. CPU was not measured.

## The release

The archive is 128 MB, most of it RocksDB's libraries for every platform. It is made in a profile, as the launcher's own builds have no
use for it. CI checks that its jars are those that the tests ran, and starts a node from it. Running `demo` from it again would add 40 s.
That was done once by hand, with only bash, six small tools and a JDK, and once from a fresh clone.

Every query of the dashboard returned data from a real Prometheus that had watched an outage and two lost nodes. The dashboard itself
has not been opened in Grafana.

## Lines logged in release 0.1.0

On three nodes with 24 shards:

| Event | Lines on each node |
|---|---|
| Payment refuses everything for 90 s at 300 orders/s, and 27,000 orders wait | 2 or 3, with the recovery |
| A node is killed and starts again | 7 on the others, 13 on itself |
| A node is down for 75 s | 7, and 24 on the directory's leader |
| A node restarts while another is down, and waits for it | 1 on itself, after 30 s |
