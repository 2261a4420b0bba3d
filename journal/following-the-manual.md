# Following the manual, and keeping old data

## What tripped

The README was followed from a fresh clone, and the runbook from the release archive on a cluster with TLS and an archive. The config file,
cluster.json and the three PEM files were each rewritten in 11 to 29 ways, as editors and terminals save them. None was misread.

| Found | Now |
|---|---|
| A certificate with spaces after its lines "held no valid certificates" | It is read |
| Since shards lend each other allowance, the backlog alarm read 118% for a shard, and would page for one busy customer | It takes the cluster's sum |
| The guide's two simulators grew to 1.3 GB each, on a machine that also runs `load` and `verify` | It gives them a smaller young generation, and they take 0.35 GB |
| The guide had no commands for a new key, or for a restart without systemd | It has both |
| `status`, `nodes` and `dead-letters` offered four options that they ignored | Only `load` and `verify` have them |
| Two throw-away clusters that started at once could pick the same free ports | Each holds one port of its block for as long as it runs |

On [separate machines](#the-guide-on-separate-machines) nothing more tripped. The load and both simulators shared one core there, so its
latencies say little: accepts took 166 to 389 ms at p99, and in the first sale, with all three cold, settling took 7 s longer than the providers did.

All 22 queries that the dashboard then had gave data in Prometheus 2.42, which scraped the runbook's cluster over TLS. The alarms for an outage,
the backlog, stuck orders, poison and a filling disk fired.

## Old data

`StoredFormatsTest` keeps rows, but not the log, RocksDB's files, the map or the archive.

| Option | Verdict |
|---|---|
| Build the old commit in the test | It needs the git history, and the old dependencies for ever |
| Keep one node's folder | It can't start without its peers, and open orders can't settle without the providers' ledgers |
| **Keep a whole stopped cluster** | 180 KB compressed, and 45 s a run on two cores |

Holds and keys at the simulators expire by the date, so the script gives them 30 years. The test also passed with the clock 400 days ahead.

A running cluster of commit 6a30db5 was also upgraded to 12202d2 a node at a time, at 150 orders/s with a payment outage after each node.
All 13,500 orders were accepted and `verify` passed. Meanwhile the old nodes logged that they got a request of a kind that they didn't know.

## The guide on separate machines

The deployment guide's commands were run at commit 12202d2 on four one-core Debian 12 machines, with host names for addresses. The settings and
certificates were made on a fifth. All four sales ran at 200 orders/s, and `verify` passed after each.

| Step | Result |
|---|---|
| Steps 1 to 5, without systemd | The nodes were ready 36 s after the install began. All 6,000 orders settled |
| `kill -9` of a node | It was ready again after 29 s, of which 20 are its warm-up. All 4,000 orders settled, and 36 requests were sent again |
| A round of restarts, with a new key, a renewed certificate and the same release in a new folder | 29 to 34 s a node. All 19,000 orders settled, and no request failed |
| A second round, which dropped the old key | The same. The old key then got 401 |
| A fourth node, on `OTHER` | It had its share within 46 s |

Those machines had no systemd. The unit ran under systemd 252 in an emulated Debian 12 machine, for a cluster of one node with TLS. It came
back after `kill -9` and after a reboot with its order, stopped cleanly, and stayed stopped after a mistake in the options.
