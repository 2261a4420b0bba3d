# Pages and jobs that claim no more than they know

Using the first release as a shopper and an operator would turned up several false statements. Each is now a test in
`tests/pages/truth.test.js`. The options below were weighed on paper, and none was timed.

## A bulk job takes only what was previewed

The console's button read "Cancel 203 orders", and the job cancelled 966, since it took whatever matched as it ran.

| Option | Against |
|---|---|
| Take the letters parked before the preview's time of day | Clocks differ between nodes and step back, and a cancellation can't be undone |
| Send the ids that were shown | There may be millions |
| Refuse to start if the count has changed | In an outage it changes every moment, and an equal count can hide other letters |
| Store the preview in each shard | A dry run would write, and previews would need an expiry |
| **Number each shard's letters, and let the caller carry each shard's last number** | The token grows with the shards, by a few bytes each |

An order that is replayed and parked again gets a new number, so an older preview leaves it alone. The token also has each shard's
count, which caps the job if the numbers ever go back, as they do when disks are restored. A job without a preview takes the last
number at its start. A dismissal gives up all of an order's letters at once, so it refuses an order with a letter that it didn't match.

## Sums that leave shards out

`unanswered_shards` was documented, yet the project's own console and outside check both read the 0 beside it as an empty backlog.
A warning that its authors miss is no fix, so the counts are now `null`, and the partial sums have a name that says what they are.
Answering 503 would hide the nodes just when they are needed, and each shard's last known counts would be old without showing it.

## Ten failing orders of ten

The console took an open gate for a healthy provider, but a gate needs 16 failing orders on one node to close. Watching for a
backlog that doesn't settle needs nothing from the nodes, but it is blind at first, and one healthy order resets it. Counting delayed orders in
intake misses failing captures and voids. So each gate counts its calls and failures over 90 s, which outlasts the longest back-off. The price is
that the alarm stays for up to 90 s after a recovery. The watch on settling stays as well, for causes that involve no call.

## The shopper's page

It followed three orders and listed ten, so older open ones kept their first reading for ever. Following all would use up a browser's
six connections, so the others are polled. The wider fault was that "You have not been charged" had no expiry. Each order now
remembers when it was read, and an old reading of an open order says nothing of the charge.

## The shop's key

The shop dropped its idempotency key at the first answer, which comes sooner than the second click of a double click, and a reload lost it too.
A pause after each order would only move the limit. The key now belongs to the checkout and is stored before it is sent. Only the
button "Start a new order" makes another, and it appears beside the order button, where a second click can't land on it.
