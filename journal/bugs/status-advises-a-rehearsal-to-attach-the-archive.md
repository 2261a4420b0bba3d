# `status` advised a rehearsal's copy to attach the real archive

**Found by** a model tester (K26).

**How it showed.** After `restore --detached`, `status` said to run `larkspur settings archive=PLACE`, which the manual forbids for such a copy.

**Cause.** Nothing told a detached copy from a cluster that had lost its archive's setting.

**Fix.** The restore marks the settings, `/v1/cluster` has `detached`, and `status` says why archived orders can't be read.

**Test.** `BackupIT.aRestoreBringsBackTheSettingsAndTheArchiveUnlessItIsDetached`.

**Cost.** None. Release 0.4.0 ignores the mark.
