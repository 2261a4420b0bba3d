# A full shard on old folders refused the key of a charged order

**Found by** a model that read the code, and shown on real processes by a model tester.

**How it showed.** An order was charged. All nodes then started on older folders while both providers were down, and the backlog filled. A repeat of the order got `backlog_full`, with "No order exists under this key".
Recovery brings that order back, so a shopper who believed the answer and took a new key would pay twice.

**Cause.** A shard that no witness has vouched for withholds a 404, but a refusal was not counted as a denial.

| Option | Verdict |
|---|---|
| Refuse nothing until every witness has answered | Not built. It alone covers all that a witness knows, but a power cut during an outage of payment would then end the explicit refusals that are promised for that outage |
| **Refuse nothing until one provider has answered** | Built. Both have heard of any charged order, so either closes a copy that lacks one |

**Test.** `FullOldCopyTest.aChargedOrdersKeyIsNotRefusedWhileBothProvidersAreDown` failed before, as did `old_copy_refuses_a_charged_key.py` in [the finds](../../experiments/finds/last-tries/REPORT.md).

**Cost.** After a cold start with both providers down, orders past a limit get `unavailable`. So they do while a split waits for both to take its fence.

**Still open.** With one provider down, an order that only it or a silent backup knows can still have its key refused. The shard sees the same disks and answers as after a power cut in that outage, where it must refuse.
An intake that `--service-nodes` sets apart calls no provider, and refuses as before.
