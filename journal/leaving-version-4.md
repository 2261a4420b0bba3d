# Leaving cluster version 4

**The problem.** Release 0.5.0 spoke versions 4 and 5, so about 90 conditions in 54 files gave most rules two behaviours, and several known bugs existed only at 4. Release 0.6.0 speaks 5 and 6. Yet the data of every earlier release must still open.

| Data | What happens | Why that is safe |
|---|---|---|
| Version 5 | A rolling upgrade, with a way back until the raise | Each new format waits for its constant in `Feature` |
| Version 4, and a node still runs at it | The new node exits before it changes its folder, and names the command that raises the version | |
| Version 4, and all nodes are stopped | It is run as version 5, and the directory's first leader records that | The raise to 5 never rewrote a row |
| 0.3.0 | As before: it gets the newest version | |
| 0.2.0 or earlier | It opens only after `larkspur migrate` | See below |
| A backup of 0.4.0 | It is restored as version 5, once `--backup-keep` is given | That release left the setting out, and the default would delete older files |

Two corners needed more than taking the greater of two numbers.

- A node of 0.5.0 that starts later on version-4 data speaks 5, so the handshake would have let it in. It would pass the new node's writes on to a node of 0.4.0. The handshake now refuses any peer that says it runs below this release's oldest version.
- Until the directory has a leader, the folder's map still says 4, and 0.4.0 would open files that it can't read. Rewriting the map in place can't be made atomic, since it is named by its version. So the `layout` file gets a prefix that earlier releases refuse, for as long as the map says 4.

## Folders of 0.2.0 or earlier

[No file of those releases shows](bugs/bug-upgrade-takes-a-stray-log.md) whether a log is the latest or an old copy under a mount point. The only witness is the operator, so `migrate` prints when each `log/` and `stores/` was last written, and asks.
It prints the files' times and not the newest order's, which would take a replay of logs in two old formats. A copy that did not keep its files' times reads as newer than it is.
The confirmation is a file inside each of the two folders. One at the top would also have covered what lies under the mount points, if the first start came after a reboot without the mounts.

**Tests.** `EarlierReleasesIT` opens the kept data of every release. `ReleasesTest`, `ClusterVersionTest` and `DataFolderTest` have the rules.

## Keys that a release before 0.4.0 accepted after a copy

Those releases told the providers no key. Take two histories with the same copy of the folders: in one, key K was accepted and charged after the copy, and in the other it was never sent. After the restore, every node and provider holds the same about K in both.
So a rule must either take K in both, and charge it twice in the first, or refuse it in both, and so refuse every key that a shop may have used. That refusal is what `recover` does: the shard stays closed, and the message says that a repeat would be charged again, until the operator gives `--forget-lost-orders`.
A backup that is made after the upgrade ends the need for such a copy, and the health report says so while a cluster has none.
