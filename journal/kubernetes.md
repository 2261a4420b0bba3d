# Containers and Kubernetes

[The guide](../docs/kubernetes.md) has the steps, and says what was and wasn't tested.

| Choice | Why |
|---|---|
| A person runs `init`, once | A pod can't tell a new disk from a lost one. A hook or an init container that founds would make a second, empty cluster after the wrong deletion |
| One StatefulSet, whose first three pods are the founders | Their names are stable, so addresses may change. Later pods join, and pods start in parallel |
| One wildcard certificate for all nodes | Adding a node then needs no new secret |
| `/readyz` only for the start, and `/healthz` from then on | `/readyz` fails on healthy nodes while a peer's groups are repaired. As a readiness probe it would empty the Service when one node dies |
| An init container reads the zone from the machine's label | The downward API gives a pod the machine's name, but not its labels on older releases |
| No operator | Draining, upgrading and restoring are commands that already work in any pod |

No container engine or kubelet was at hand. `deploy/kubernetes/test/run` plays the kubelet's part: it reads each pod from a real API server, and runs it under bubblewrap in a network namespace of its own.

## Where to go on

Build the image, and run the guide on a real cluster, with a rolling upgrade and a restore.
