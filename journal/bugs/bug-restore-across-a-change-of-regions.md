# A restore across a change of regions charged and shipped twice

**Found by** a model tester, on real processes.

**How it showed.** A second region was added by the manual, and the cluster was restored to before that. `recover` exited 0. Of 20 orders, 10 were charged twice with the present
list, 6 with the old one, and all 20 when the restored founders merely listed two regions in the other order.

**Cause.** Recovery listed and looked up only where a customer is now. The file `regions` is set aside in a restore, and the check of the claims could only close a shard that was closed already.

**Fix.** [Former regions and marks](../former-regions.md). On real processes all 20 orders are now right with the present list and with the swapped one. With the old list the moved shard stays closed, and `recover` says why.

**Test.** `RegionChangeTest`.

**Cost.** Former regions need cluster version 5, and until then such a recovery stops. A recovery after a change, or after lost fences, needs every listed region to answer.
