# A manual of a third of the length

The README and the manual had 46,400 words. Each fix had added its special case to a page, and earlier attempts to save words had compressed sentences until they could not be acted on.
A reader who followed the deployment guide still had to guess how to clear the allowed origins, how to give `check-provider` a CA, and what "printable" means.

## The options

| Option | Why, or why not |
|---|---|
| Trim each page | That is how the riddles had come about. Every fact stays, and loses its subject |
| Merge the pages into seven, by reader | It saves no words by itself, and breaks the links in alerts, messages and the journal |
| Keep the pages, and write each again with only what a reader can act on | Chosen |

The 15 pages other than the guarantees and the figures went from 41,000 words to about 13,200. The first draft had 12,600, well under its budget of 16,000. So it had cut too much, and the list of
metrics, tracing and the reasons behind the adapter's contract went back in.

## Where the rest is

- Fields are in the OpenAPI file, and options in `--help`. The OpenAPI file lacked about 45 facts that only the manual had.
- Stored formats are beside their code, or in their `.proto` files.
- How contributors test is in `tests/README.md`. Its tables are the only large part that was moved as it was.
- Thresholds that nobody can set, such as the gate's shares and the merge ratios, are left to the code and the journal.

## What was out of date

The help of `--shards` still said that shards could never be added. The guide replaced a key with two rounds of restarts, and the runbook raised the backlog limit with one, although `larkspur settings` does both.
Restoring was spread over three pages, and the runbook lacked the reason that a shard gives after `restore --from`.

## How it was checked

The guide's settings, founding, check, key change and added node, and a restore from the backup, were run on four real nodes with TLS on one machine, with other paths and addresses. `verify` passed before and after the restore.
The lines for `scp`, `useradd`, `setpriv`, systemd and buckets were not run. The lint lane now fails past 20,000 words.
