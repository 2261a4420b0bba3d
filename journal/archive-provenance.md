# Knowing what a lost batch of the archive held

A copy that is behind may serve an order only if no lost file has a later copy, and a list only if no lost file has an order of that customer. [The files can't say](archive-only-copy.md#what-does-a-copy-that-is-behind-serve), so the shard must.
Only the option in bold was built.

| Option | Why not, or why |
|---|---|
| A row for each recalled order, and an index rebuilt from all files at hand | It was the plan, and is unsafe. An order can be copied, refunded on the nodes and copied again with no recall. Files of a history that a restore has lost would count too. Lists stay unknown |
| A sum of the archived keys and versions for each bucket, compared with the files | It is small, but at 3,000 orders a second a copy that is minutes behind spoils nearly all 65,536 sums. It also needs a census of what 0.4.0 archived |
| A filter of each batch's customers | It keeps a few bytes of every order on the nodes for ever |
| Have the archivist look each key up in the older indexes | Each batch would read the whole slice's indexes, and could not while one is lost |
| **Record each index's sources, each customer's span of batches, and the latest batch of each order with differing copies** | Batches are numbered by the catalog's edition already. The sources exclude files that were never shelved, and an index of 0.4.0 is simply a source that can't be traced further |

An order gets its note when it is gathered, since its archivist may die between shelving and release. The note goes at the release if the version is still the same.

Customers share a row by the first three bytes of their keys, which bounds the table at 17 million rows. With 40 million customers, a lost order therefore also holds up the lists of about two others.
A row keeps one span, from its first batch to its last, and begins another after each recorded loss. So a customer whose orders lie on both sides of a lost batch, and all before the loss was found, gets 503 for lists too.
That does not arise for a copy that is only behind.

A lost index keeps its place and is tried first, so files that return count at once. If none of its batches is missing, the rebuilt index replaces it for good. Exports cover all customers, and get 503 while any batch of their slices is missing.
