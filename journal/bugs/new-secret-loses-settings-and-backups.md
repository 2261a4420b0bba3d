# A new cluster secret emptied settings, stranded backups and jammed a restored cluster

**Found by** three model testers, who followed the manual (K73, K74 and K75).

**How it showed.** After a change of secret, 20 of 20 archived orders got 503 and the feed had lost its login. `restore --before` failed with either secret.
A restored cluster whose first start had a new secret was never ready, and could change no setting.

**Cause.** Settings and backups are encrypted with the secret, and a node knew only one. What it couldn't read, the founders' vote overwrote with their options, which were empty for anything that only the command had set.

**Fix.** [Nodes and `restore` also take the former secrets](../one-writer-for-settings.md#the-former-secret), and the nodes store the same values under the new one. Without the former secret nothing is overwritten.
The nodes then stay unready, name the settings that they can't read, and take them again only all at once. An empty value is known by its length, and needs no secret.
Our first version let the backup go on from a base under the old secret, so the new one alone restored nothing for a day. Each shard now writes a new base at once.

**Tests.** `LiveSettingsTest.aNewSecretKeepsWhatOnlyTheCommandHasSetAndThenNeedsTheOldOneNoMore` and `withoutTheOldSecretTheNodesNameWhatTheyLackAndTakeItOnlyWhole`, and `BackupIT.afterANewSecretTheLatestStateNeedsOnlyThatAndAnEarlierOneBoth`.

**Cost.** The manual's steps have changed. No format has.
