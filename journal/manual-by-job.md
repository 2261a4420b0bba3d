# A manual by job

After [it was cut to a third](short-manual.md), the manual was arranged by failure and written in a private dialect. No page took a newcomer from an empty folder to a charged order with its answers, or an operator through a sale.
Three pages did several jobs each: the deployment guide also had settings and upgrades, the runbook also had monitoring and lost disks, and the providers' contract also had two guides.

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the guides go | A folder `guides/`, or beside the reference pages | Beside them. Alerts, findings and the messages of running nodes name pages by their paths |
| Which half of a split page keeps its name | The guide, or the reference | The half that messages and alerts of 0.5.0 name most: `providers.md` stays the contract, and `runbook.md` the alarms |
| How a guide sends a request | Whole `curl` commands, the Java client, or three shell functions in `docs/helpers.sh` | The functions, after one whole `curl` in the first guide. See below |
| What CI runs | A marker on each block, a copy of the commands in a test, or the blocks under numbered headings | Numbered headings. A marker is noise for readers, and a copy drifts. The deployment guide needs root on several machines, so only its step 2 is run, by `DeployGuideIT` |
| What CI checks | Exit codes, whole answers, or their lasting fields | Exit codes, and that each status, code, reason and total on a page appears in a real answer. Ids and times differ in every run |

## What the real runs found

- **`Fencing-Token: 0` is not enough for a guide.** The first draft sent it with every `curl`. After one guide had shown a refused pass, the next guide's refund did not return its order at the first try. A refusal raises the token for other keys of its shard too, so `api` now repeats a request after `stale_token`, and the API's page says so.
- `check-provider` took 173 s for payment and 85 s for the warehouse against the simulators, on three shared cores. So the guide shows its output, and CI does not run it there.
- In the first seconds after `up`, `status` warns of slow or failed calls to the adapters. After any change of a setting it remarks that the nodes started with another value. Both are harmless, and the guide to a sale says so.

The lane takes 293 s on two cores. Most of that is the README's `demo`, and starting and draining three more nodes for the sale.

## Where to go on

- Run the deployment guide in CI, in network namespaces.
- `cluster.md` and `providers.md` are still dense. A worked example of a fence, with real requests, would help an adapter's author most.
