# Changing a setting without a restart

The settings were already a numbered row of the directory, but only a vote of restarting founders could change it. That is too slow for an incident, as when
`--backup-wait` is refusing orders because its store is down.

The directory compares digests and can't read the keys, so it can't judge a value. The node that gets `PATCH /v1/settings` does. It fetches the current row, lays the new values over it, and runs
the checks of a starting node on the whole. It also lists a new backup store first. The command carries the number of the row that was checked, and the directory refuses it under any other.

Without that number, two changes that are each sound could together be unsound, such as turning the backup off and its wait on. A late copy of a command could also undo a later change.

A founder that restarts with its old option doesn't undo the change, because the vote counts only an edit made since the setting last changed. `status` names such nodes until their config is
brought into line. We kept that warning, since a cluster that is restored from its backup takes [the backup's own settings](restoring-settings.md) from the config.

`{"backup": null}` once got 200 and left the backup on, since the API reads an optional null as absent. JSON Merge Patch would have it turn the backup off. But a generated client may send null
for every field that its caller left unset, and would then end the backup while raising a limit. So null is refused by name. A bucket's options without a bucket were dropped as silently, and are refused too.

A new key needs 16 characters. A starting node doesn't insist on that, because a cluster of an earlier release may have a shorter one and must start. A folder for the backup or the archive is refused
if any folder above it is some node's, which the checking node can see only on its own machine and on shared mounts.

The archive and the feed are still options of each node. Both are wired once, at a start, and each has a protocol of its own for agreeing among nodes.
