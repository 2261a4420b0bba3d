# `up` missed an edit of the feed's properties

**Found by** a model that read the code, after settings got [one writer](../one-writer-for-settings.md).

**How it showed.** A second `up` with the same `--feed-properties` file kept the old properties, though the file had been edited.

**Cause.** `up` sends only the options that differ from the last time, and this one is a path.

**Fix.** The cluster's folder keeps the file's digest. Sending the file at every `up` would have undone later changes by `larkspur settings`.

**Test.** `UpSettingsTest.theFeedsPropertiesAreSentAgainOnlyOnceTheirFileIsEdited`.

## What the fix broke

A model tester found both faults on real processes.

- Once a file that names `config.providers` had been edited, every `up` failed with 400, since only the cluster's secret may send those. `up` has that secret, and now uses it for such a file.
- `up` closes its folder to other users only if it wrote all that is in it, and did not count the digest as its own. It does now.

`configProvidersAreSentWithTheClustersSecret` and `theirDigestDoesNotKeepTheFolderOpenToOtherUsers` failed without these changes.
