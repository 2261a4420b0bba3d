# `up` missed an edit of the feed's properties

**Found by** a model that read the code, after settings got [one writer](../one-writer-for-settings.md).

**How it showed.** A second `up` with the same `--feed-properties` file kept the old properties, though the file had been edited.

**Cause.** `up` sends only the options that differ from the last time, and this one is a path.

**Fix.** The cluster's folder keeps the file's digest. Sending the file at every `up` would have undone later changes by `larkspur settings`.

**Test.** `UpSettingsTest.theFeedsPropertiesAreSentAgainOnlyOnceTheirFileIsEdited`.
