# B68: seven pairs of settings could not be changed together

**Found by** a model tester.

**How it showed.** `larkspur settings operator-key=… otlp-headers=…` got "is given twice". After a lost cluster secret the nodes demand those two in one command, so every key got 503 for good.

**Cause.** `JsonInput` kept the fields that it had seen in the bits of an `int`, and the settings had grown to 39.

**Fix.** It uses a `long`, and a shape with more than 64 fields can't be made. The settings' shape is made at each start, so the 65th setting will fail every test of a node.

**Test.** `SettingsTogetherTest.oneRequestCanNameEverySetting`.

**Cost.** None.
