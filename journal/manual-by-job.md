# A manual by job

After [it was cut to a third](short-manual.md), the manual was arranged by failure and written in a private dialect. No page took a newcomer from an empty folder to a charged order with its answers, or an operator through a sale.
Three pages did several jobs each: the deployment guide also had settings and upgrades, the runbook also had monitoring and lost disks, and the providers' contract also had two guides.

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the guides go | A folder `guides/`, or beside the reference pages | Beside them. Alerts, findings and the messages of running nodes name pages by their paths |
| Which half of a split page keeps its name | The guide, or the reference | The half that messages and alerts of 0.5.0 name most: `providers.md` stays the contract, and `runbook.md` the alarms |
| How a guide sends a request | Whole `curl` commands, the Java client, or three shell functions in `docs/helpers.sh` | The functions, after one whole `curl` in the first guide. A plain `curl` would not repeat a request after a 503 or a stale fencing token, which a refusal of another key can cause |
| What CI runs | A marker on each block, a copy of the commands in a test, or the blocks under numbered headings | Numbered headings. A marker is noise for readers, and a copy drifts. The deployment guide needs root on several machines, so only its step 2 and one line of step 4 are run, by `DeployGuideIT` |
| What CI checks | Exit codes, whole answers, or their lasting fields | Exit codes, and that each status, code, reason and total on a page appears in a real answer. Ids and times differ in every run |

## What the real runs found

- **A wrong guess got past the first test.** The guide to returns read `.refunds` from the answer to a refund, and got `null`. That was put down to a stale fencing token, but the answer is simply the refund, where other changes answer with the order. The API's page had not said so. The lane passed, since it did not compare ids. It now also fails on an answer of `null`.
- **The deployment guide failed without zones.** It said to leave `ZONE` empty, and then wrote the line `zone=`, which `init` refuses. This showed when its blocks were run in five network namespaces, from the release archive and without systemd. With that mended, the same run verified a sale, added and drained a machine, restored the backup, and verified again.
- `check-provider` took 173 s for payment and 85 s for the warehouse against the simulators, on three shared cores. So the guide shows its output, and CI does not run it there.
- In the first seconds after `up`, `status` warns of slow or failed calls to the adapters. After any change of a setting it remarks that the nodes started with another value. Both are harmless, and the guide to a sale says so.

The lane takes 293 s on two cores. Most of that is the README's `demo`, and starting and draining three more nodes for the sale.

## Where to go on

- Run the deployment guide in CI, in network namespaces.
- `cluster.md` and `providers.md` are still dense. A worked example of a fence, with real requests, would help an adapter's author most.
