# B75: three steps of the Kubernetes guide failed

**Found by** a model tester, after public reports of other charts.

| How it showed | Cause | Fix |
|---|---|---|
| `larkspur restore` exited with 2 in a paused pod, and `helm upgrade` lacked its values | Only the pod's start script works out the node's number | The guide gives `--id` and `-f values.yaml` |
| A pod that was removed and added again took no replicas | A StatefulSet uses its names again, and the cluster remembers the drain | The guide has the step `larkspur nodes resume` |
| With a JMX port in `javaOptions`, every command in the pod failed | The options were a variable of the container | They are part of the node's command |

A drained node could resume by itself when it starts. That was not done, since a pod that merely restarts between its drain and its removal would then take replicas again, and be removed with them.

**Tests.** `deploy/kubernetes/test/run` now gives the nodes a JMX port, removes the fourth pod and adds it again, and plays the restore. It passed on a real control plane in seven minutes. CI runs only the case for `javaOptions` in `deploy/test`.

**Cost.** Commands in a pod no longer get `javaOptions`. Flags that they need, such as a proxy's, go into `options.java-opts` as well.
