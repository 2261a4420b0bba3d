# Making a refusal stand by default

A try that a proxy has held up is byte for byte the retry that an honest caller sends after a refusal. So both must get the same answer. Release 0.4.0 [lent both a token](lending-a-token.md), and accepted both.
Now both get 409 `stale_token`, and the caller that is still there comes back with the token.

That needs the shard to know which keys it has refused. Its fence could not tell, since keys share 1,024 rows and any large outage raises them all. So from cluster version 5 a shard also lists each refused key, in `RefusedKeys`.

| The try has | It is judged by | For how long |
|---|---|---|
| Its caller's token | The shared rows, and the shard's timeline | For good, and through any restore |
| No token | The list | One to two days after the key's last try |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require the token by default | It leaves no corner. But it stops every order of every storefront without tokens, where only refused keys need stop |
| Take a missing token for 0 | After 5,000 refusals in a shard, 99% of its rows are raised. That is the first option, put off until the first outage |
| A filter of fixed size | Twenty minutes of refusals at the peak are 1.25 million keys in each of 24 shards. A small filter is then full, and turns everybody away just as the shop reopens |
| Repeat the first refusal | `backlog_full` from an empty shop is a wrong answer. `stale_token` is true, and the manual of 0.4.0 already said what to do with it |
| Keep a refund's refused keys in its order | It changes the order's format in the log and the archive, and needs a bound of its own |
| **One row for each refused key, of any kind** | No other key is touched. A row is smaller than that of an accepted key, and is kept for less time |

## A full disk

[The first fix](bugs/bug-10-late-try-after-refusal.md) turned down a row for each key, since those grow without bound just when the disk is full. Our first plan was to fall back on a mark for the whole shard, which would have shut out all callers without tokens for a day.
But nothing forces a shard to *refuse*. A shard that is short of disk lists 10,000 keys, and after that answers a try without a token with `unavailable`. That decides nothing, so there is nothing to remember. A try with a token still gets `storage_full`, so a caller that sends tokens must send one with every try.

## Lending stays for one release

A leader of 0.4.0 has only the shared rows, and they stay raised for good. If a new node lent it no token, a cluster that had ever refused many orders would turn away every caller without tokens during the upgrade.
So nodes still lend, and mark the token as lent. A shard ignores such a token once its list is complete: at once if it had refused nothing before, and otherwise five minutes after the list began.
`FencingTokens.Placing`, the stopwatches, the ping and `SendQueue` can go when cluster version 4 does.

## What is left

Both corners are for tries without a token, and `require-fencing-token` closes them for orders.

- **A restore to before the refusal.** The restored shard's rows are the same whether or not the key was refused, and no provider hears of a refusal. The held try is the same as a new order. So the shard takes both or neither, and neither is the first option above.
  We tried *neither* for five minutes after each recovery, and the expected failure passed. It was undone, since a storefront without tokens that doesn't know `stale_token` would sell nothing for that time, and a longer hold would still get through.
- **A try that is held for over a day.** A shard with bounded storage must forget a refused key in the end, and from then on the same argument holds.

## Cost

- A storefront that repeats a refused key must now handle `stale_token`, or take a new key.
- A key's first refusal writes a row with a 25-byte key, and waits for its commit.
- While the list has keys, each new order without a token looks up two more rows. Other orders pay a few comparisons. Neither was timed.
- After a restore, a client pays one more request for each shard. One that sends `Fencing-Token: 0` every time pays it for each order from then on.

## In 0.6.0: lending is gone, and the corners are stated limits

With cluster version 4 gone, every shard lists its refused keys, so nodes lend no tokens. That deleted the stopwatches in the engine, the HTTP/2 ping, the byte that HTTP/1.1 sent ahead of an answer, and an `ioctl`.
An order without a token no longer has its request built twice. A leader still ignores a token that a node of 0.5.0 has lent, and still tells that node that the key was refused, or the node would lend it a newer one.
A refusal from before cluster version 5 is in no list, so it stands only against tries with a token.

The two corners above stay, since closing them needs every refused key for good, or a header that storefronts of 0.5.0 don't send. They are limits in the manual, each with a passing test in `RefusalsTest` and `LateRequestTest`.
The commands and the pages sent a token only after a `stale_token`, which left their first try open to both corners. They now send one with every try, as the Java client does.
