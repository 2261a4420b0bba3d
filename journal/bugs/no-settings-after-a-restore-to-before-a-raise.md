# B69: no setting could be changed after a restore to before a raise

**Found by** a model tester.

**How it showed.** After `waiting-limit` had been set at version 6, a restore to a time at version 5 made every change fail with "waiting_limit needs cluster version 6". That included the raise itself, and the replacement of a key.

**Cause.** A restore takes the latest settings, and the cluster version of its time. Each change then judged every stored value against that version.

**Fix.** The version is demanded only to turn such a setting on. One that is already stored may stay and change. The report proposed judging the changed values, but then a staff key that had come back could not have been rotated.

**Test.** `SettingsBeforeARaiseTest`.

**Cost.** None.
