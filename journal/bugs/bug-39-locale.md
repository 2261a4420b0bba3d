# The machine's language was part of a cluster's identity

**Found by** an independent model tester of the machine around a node. Under an Arabic or Persian locale a node refused its own folder and its peers.

**Cause.** `%d` in the default locale, in text that is stored and compared.

**Fix.** `main` sets the root locale, and the fingerprint and the map's file name ask for it too. Digits in an old `layout` or map name are read by their value.

**Test.** `LayoutFileTest.theMachinesLanguageIsNoPartOfALayout`.
