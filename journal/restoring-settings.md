# A restore brings the settings back

A restored cluster used to start from its founders' config. All that had been changed live was undone: archived orders were unavailable, the feed stopped, a replaced key worked again, and `status` said nothing.

## Where they are kept

| Option | Why not |
|---|---|
| Back the directory up as one more group | Most of it describes nodes that are gone, and a restore may have another number of them |
| A file of their own in the store | It needs its own rules for who writes it, for `--before`, for expiry and for two histories |
| In the state of every segment | All 24 groups would repeat them every second |
| **In the state of shard 0's segments** | Chosen. A restore reads the cluster's shape there already, and a change makes even an idle shard write a segment |

## Whose word counts

Restored founders have new folders, so [the vote](settings-in-the-directory.md) would take their old options for edits. Letting the backup always win is no better, since an operator who has lost the API keys with the machines would be locked out.
So each setting comes with the digests of its values and of the options that the old nodes had. A founder's option is an edit only if it is given and is none of those.

Our first version gave the restored settings version 0. The vote asks for an edit no older than the setting, and "never edited" is 0 too, so the config won after all. A run on real processes showed it.

The backup's own settings are left out. A rehearsal's copy that wrote to the real store would become the history that the next restore takes. The archive and the feed do come back, since an operator in a real restore needs them, and
`restore --detached` leaves them out for a rehearsal. `restore` prints what it has attached.

## A split cluster's backup in a bucket

Three nodes with archive and backup on SeaweedFS went from one shard to three, and ran until every file from before the split had expired. A restore then brought back all three shards, and each order that we read from the archive.
A damaged segment and damaged bases of a new shard were refused by name.

The loss of a new shard's whole folder was not. A restore takes a split only if both halves are in the store, since the last second's split may not be. So it took the loss for a split that had not been shipped, and stopped the parent at its fork.
After the expiry that failed on one of the parent's files. Before it, the restore succeeded, as of the split. The parent's segments already say which splits are known to be stored, so such a loss is now refused by name.
