# Which idempotency keys may make an order

**Found by** a model tester who placed one order through several HTTP clients. The key `panier-zoé-7` was charged twice, and so was `"k";a=1` beside `"k"`.

**Cause.** A node compared the header's bytes, and clients don't agree on those. curl sends UTF-8, and Node's `fetch` Latin-1. The JDK's client sends `?` over HTTP/1.1,
and Latin-1 once it has upgraded to HTTP/2, so one program could do it with one client object.

## Options

| Option | Why not, or why |
|---|---|
| Decode as UTF-8, or else as Latin-1, and normalise | It mends two spellings, and not the JDK's `?`, which has lost the letter. It also changes the digests of stored keys |
| Refuse what is not ASCII | The JDK's `zo?` still passes. `zoé` and `zoè` are then one key, and the second purchase gets the first one's order |
| Parse the header as a structured field, and drop parameters | Most clients send a bare UUID, which is no valid field if it begins with a digit. A stored `"k";a=1` would become `k`, and its repeat a second order |
| Allow only letters, digits and a few signs | It is the simplest rule, but it stops programs whose keys were never at risk, such as `basket 7` or Base64 |
| Refuse each thing that has a second spelling | Chosen. [The manual](../docs/api.md#idempotency-keys) has the list |

A quote or backslash is refused even when it is escaped properly, because a client that adds quotes without escaping sends `"a\\b"` for another key than a careful one does.
A comma or semicolon inside quotes has one spelling, so it stays allowed, and the Java client adds the quotes by itself.

## Keys that are already stored

A plain 400 would have made a new way to charge twice. A storefront that repeats an order of 0.3.0 under such a key would hear that its request is invalid, and send it again
under a better key. So the key is read exactly as before, and goes to the shard marked `repeat_only`. It finds its order if there is one, and otherwise gets the 400. The cost is that
this 400 needs the shard. While a leader still runs 0.3.0 it ignores the mark, and behaves as it always did.

Operators' actions and jobs refuse such a key outright. The commands and the console have only ever made ASCII keys, and a person reads that 400 and can look at the list of actions.

A repeat in another spelling than the stored one gets 400, and no order. A client that changes `é` to `e` by itself can't be noticed.

## Runs

On three real nodes, release 0.3.0 stored five orders under keys that are now refused. After the upgrade each repeat got its order, over HTTP/1.1 and HTTP/2, and the same keys got 400 for another customer.
The tester's script now makes no charge with any spelling of the accent. The tests are `IdempotencyKeyTest`, and `ClientKeysTest.aKeyThatMayOnlyRepeatFindsItsOrderAndMakesNone`.

The order's body was checked for the same kind of fault with 47 variants of one order, such as other line ends, decomposed accents and numbers as text. It was misread in none: 27 were read as sent, and 20 got a 400 that names the cause.
