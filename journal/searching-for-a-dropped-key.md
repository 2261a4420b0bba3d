# Searching the archive for a dropped key

## The problem

Release 0.5.0 [guessed from a UUIDv7's time](dated-keys.md) whether it had been dropped, and a guess is wrong in one direction or the other.
[A leader whose clock was days behind](bugs/bug-slow-clock-takes-a-forgotten-key.md) took a dropped key for a new one, and [a hash that looked like an old UUIDv7](bugs/bug-hash-looks-dated.md) was refused though it was new. Each had a test that was expected to fail.

## The rule

A shard stores the latest date of any key that it has dropped. An unknown key with a later date is new. For any other, the node reads the customer's archived orders, which now keep the key's whole digest.
A match gets `key_expired`, and no match an order. Clocks now decide only how long a key is kept and how often a search is needed, and never an answer.
The test by the clock, the list of hours, and two rules that kept keys from fast clocks for longer are gone.

## Options

Only the last of each table was built.

| Which keys to search for | Verdict |
|---|---|
| Every unknown key | It would end the limit on undated keys too. But each order would read the archive, and none could be accepted while that is down |
| Those dated no later than the stamp of the last dropped order, plus an hour | It needs no new field. But stamps never fall, so a clock that was once a year ahead would have every order searched for during a year. A leader that was days behind when it accepted a key would still miss it |
| **Those dated no later than the last dropped key** | Each key's row holds its date as an offset from the stamp. A key is not dropped before its date, so the bound never reaches the present |

Of the hashes that look dated, nearly all lie thousands of years ahead. Keeping those until their date would be keeping them for good, so a key that is dated over 366 days ahead of its order counts as undated.

| A customer with very many archived orders | Verdict |
|---|---|
| Refuse after so many orders | The wrong refusal would stay for that customer |
| One search in the background, within 5 s | That customer's key would get 503 for good |
| **Pages of 100, and the node remembers how far it came** | Each retry goes on where the last one stopped |

A match could return the order, as an ordinary repeat does. It gets `key_expired`, since the digest of the payment token was dropped with the key, and a repeat with another card could not be told from a true one.

## What the first design missed

- An order that came back from the archive after its key had expired, as for a late refund, lost its digest. Its next copy would have had none. It now keeps it.
- Between the search and the second request, the key could be accepted, archived and dropped. A search therefore names the shard's key epoch, and begins again in a later one.
- A node of 0.5.0 takes any order that a look-up finds for the key's own, and would have answered with a stranger to that key. So the shard's first reply has no look-up, and such a node answers 503.
- The stamp of the last dropped order could not be reused for the date, since the rule on blocked duplicates reads it.

## What earlier releases left

Their archives have three bytes of each digest, or none. An order that may match gets `key_expired`, so a new key that looks old is still refused with a chance of one in 17 million for each such order of its customer, and always if one has no digest at all. Nothing else holds those keys.
Their keys' rows have no date, so the bound for those is the order's time plus an hour. The same holds for every key until cluster version 6, since a leader of 0.5.0 may have checked a part of an epoch.
In a cluster whose keys last under an hour, that bound lies in the future. On real processes with keys that lasted 7 s, nodes of 0.5.0 then answered 503 to new UUIDv7s for the shards of an upgraded leader, while the upgraded node accepted them all.

## Runs

The tests in `ClientKeysTest` that were expected to fail pass, and `DroppedKeysTest` searches three pages and an archive that is down. The seeds in which keys expire had left out clock steps because of this bug, and now have them.
On three real nodes, a UUIDv7 got its order for 12 s and then `key_expired`, and the hash that 0.5.0 refused got 202.

## Cost

A key's row grows by 2 to 4 bytes, and an archived order by 11. An order with a UUIDv7 reads one row less, since the list of hours is gone. A fresh key reads nothing from the archive.
An old, unknown UUIDv7 takes two more requests to the shard, and one more with a read of the archive for each further 100 of its customer's archived orders.
