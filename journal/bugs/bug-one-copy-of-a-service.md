# `--service-nodes` could found a service on one copy

**Found by** a model tester, as a lead. With `--service-nodes intake=0` on three founders, an order was accepted once it was on one disk, and nothing said so.

**Cause.** A group gets as many of its three copies as its service has nodes.

**Fix.** `up` and `node` found no cluster in which a service has fewer than three nodes, or than all the founders. A cluster that exists can't change its layout, so it goes on.

**Test.** `UpSettingsIT.noClusterIsFoundedWithOneCopyOfAService`.

**Cost.** In such an older cluster, a founder on an empty folder must start after another.
