# `settings` printed a key, and took slips for values

**Found by** a model tester (the settings' part of K107).

**How it showed.** `storefront-key=OLD, NEW` printed the new key in its error. Of a name that was given twice, the first value was dropped. `backup-keep=6M` meant six minutes, `key-window=7` seven seconds, and `True` was refused.

**Cause.** The command left its words to the library's parser of maps, and every time was read by one lenient rule.

**Fix.** The command reads its own words, and names a bad one by its place. The four times for which data is kept refuse a lone `M`, and a bare number below 1,000, in options too (`Retention`).
Looking for other values that can't work, we found that `call-timeout=10ms` and `repair-after=60ms` were accepted. A change to under 100 ms or 2 s is now refused.

**Test.** `SettingsCommandTest`, and `SettingsEditorTest.aBadValueIsRefusedAndChangesNothing`.

**Cost.** A node whose options have such a time does not start until it has a unit.
