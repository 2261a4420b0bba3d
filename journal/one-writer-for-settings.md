# Settings have one writer, and the secret has a past

In release 0.4.0 both `larkspur settings` and a vote of restarting founders changed settings. [The vote undid later commands](bugs/restart-undoes-a-later-setting.md), and it was also
the only thing that [stored the keys under a new secret](bugs/new-secret-loses-settings-and-backups.md).

## Who writes

| Option | Why not |
|---|---|
| Keep the vote, and refuse any value that the cluster has had | Between steps 3 and 4 of a replacement the files say `NEW` and the cluster `OLD,NEW`. It has never had `NEW` alone, so a restart still drops the old key |
| Date an edit by the file's time | Flags and variables have none, and a deployment tool touches every file |
| Keep the vote for settings that no command has touched | Two rules to explain, and the vote skips the command's checks, so it can still detach an archive |
| **Options fill a missing setting, and only the command changes one** | Chosen. The wait for votes, its two fields in every stamp and a stage of each start are gone |

Providers' addresses kept their vote [until release 0.6.0](addresses-as-a-setting.md). `up` sends an option as a command if it differs from that of the last `up`.
Sending all of them would let a start script undo later changes.

## The operator who edits a key and restarts

That used to replace the key, so silence would leave a leaked key in use. A warning and a line in `status` are enough for a limit, but nobody reads them after a restart that went well.

| Option | Why not |
|---|---|
| Refuse to start with any key that differs | Files are stale after every urgent replacement. A power cut would then keep the shop closed |
| Exit on a key that the cluster never had | If all founders do, no node is left to take the command |
| **Stay unready on such a key, and answer 503 to the keys that the file lacks** | Chosen (`KeyHistory`). A rolling restart stops at its first node, whose `/readyz` and log say what to do |

To tell stale from unknown, each change records a digest of every former key by itself. A founder's options are recorded only once they are explained, or its second start would pass.
Our first version counted the options of all nodes as known, so a node that had joined with the same file would have explained the founders' key away.

The same rule covers copies of all folders from before a replacement, where the founders' files are the only witness. It covers them less well than the vote did: the operator must repeat the change,
and a node that had joined accepts the old key until it has heard most founders dispute it (`Disputes`). Letting the founders write in that case would bring the second writer back, since such copies look just like a power cut after an edit.

The price is that a power cut between putting a new key in the files and running the command leaves the old key at 503 until the command is run. The manual's order is the other way round.

## A lost operator key

`settings --use-cluster-secret` sends a digest of the secret as its key, which opens `/v1/settings` and nothing else. That grants nothing new, since a node that joins with the secret can read every key.

## Beside nodes of 0.4.0

No format changes, so nothing waits for the cluster version. A new leader of the directory ignores the edits that old nodes report. A new node reports its options as unedited.
Reporting none looked simpler, but an old leader would then count only the old founders as voters, and the last one would decide alone. After going back, every stale option would also count as an edit.
A founder of 0.4.0 that restarts with an edit can still win a vote while 0.4.0 leads the directory.

## What a model tester broke in the first version

| Break | Change |
|---|---|
| One founder had restarted on 0.4.0 with a stale file. The first upgraded founder's unedited option then completed the old leader's majority | Below version 5 a node reports nothing while such an edit is on record. Only a run beside 0.4.0 shows this, and no test in the project does |
| An upgraded founder took a key for unknown, since 0.4.0 had recorded only whole lists | Below version 5, no key is disputed in a setting that has ever changed |
| Copies from between steps 2 and 4 let the old key in at the founders | On a marked folder, any list that the copy doesn't know is disputed. A second restart ends that |
| `up` sent a key that was added to cluster.json, but not a removal | It also sends an edit if the cluster still has the list of the last `up` |
| `up` rewrote its file without the former secret | It keeps former secrets by itself |

## The former secret

| Option | Why not |
|---|---|
| `cluster-secret=NEW,OLD` | Earlier releases allow a comma in a secret, and those clusters would no longer open their data |
| Keep a data key in each folder, so that the old secret is never needed | A stolen disk would give away every key |
| Take unreadable keys from the founders' options | Stale files would revive a replaced key, just after a break-in |
| **A second option, `old-cluster-secret`** | Chosen. It only decrypts. The first node that has caught up stores the same values under the new secret, guarded by the settings' number (`Resealer`) |
