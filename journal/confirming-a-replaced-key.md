# Confirming a replaced key

## The problem

`larkspur settings` answered as soon as the directory had a new key. [A node that was cut off](bugs/replaced-key-acts-as-a-node-returns.md) then took the old key for 10 s, or for as long as its side had a shard's majority, and showed its status to an old operator key for good.
An operator who had replaced a leaked key was told that it was dead, and it was not.

No node can act on a change that it has not heard of, and orders must go on without the directory. So what can be fixed is the answer.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Answer once every shard has confirmed and 10 s have passed | It rests on each node's trust running out, and we found two ways in which it doesn't. A briefing counts from when it arrives, however long it took. And a node without replicas takes the word of any leader, which may be stale itself |
| With that, a node that is out of touch takes only the cluster's secret | The old operator key then reads nothing. But neither does the right one: with two of three nodes down, `status` and the console would fail just when they are needed |
| Send the keys' revision with each request | It changes every order's path, and does nothing for a side with a shard's majority |
| **Answer once every node has reported the change** | It needs no clock and no case for reads. A node that has had the change never takes the old key again, since after a restart it waits for its peers' settings |

A request that only adds keys is answered at once. The same list again waits, since it may be the repeat of a removal.
After 5 s the answer is 503 `keys_unconfirmed` with the silent nodes. We thought of 202 with that list, but a script that checks for success would take the key for dead.
The command does not retry it, since the operator key that it holds may be the one that it has just replaced. `up` goes on, because its silent nodes are ones that it has yet to start.

A read that waits for a change checked its key again before its answer, but not whether its node was still in touch. It now checks both.

## Runs

`LiveSettingsTest` cuts a node off for each of the three keys. Several older tests had expected 200 for a replacement while a node was cut off or stopped, which was the bug. They now expect `keys_unconfirmed`, and check the rest as before.
On three real nodes with one frozen, the command failed and named it. After the thaw it succeeded, and all three answered 401 to the old key.

## Cost

An order pays nothing. A removal asks each node for one report. It is not confirmed while any node is down, though it holds on all the others, and a node that was drained and switched off must be declared gone first.
A node that was declared gone and still runs behind a cut is not asked, and shows its own stale status to the old operator key.
