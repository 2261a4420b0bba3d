# A split child could not recover before its parent

**Found by** seeds 8738569, 8748028, 8761973, 8764517, 8765639, 8765741 and 8777252 on `759a2e7f8`. All pass there with this fix alone.

**How it showed.** A twin from before a split recovered, and so took the fences of parent and child. Once it had stopped, the real child closed. Its recovery then started over every 2.6 s with `the fence at payment-r0 has just changed`, though nothing had changed.

**Cause.** By [rule 5](../splitting.md), the child must also replace the fence of an ancestor that has taken its buckets back. That request names the fence that it replaces. `Fencing` looked for it only among the shard's own names, so it told the provider to expect none, and was always refused.
The child opened only once its parent had recovered, and a parent with no call to make never closes. The refusal kept the child closed, so nothing was charged twice.

**Why no test saw it.** Each scripted test restarted the cluster, which closes the parent too. The model has the right request.

**Wrong guess.** We suspected the revoking of a child's first fence, which was an hour old. The fault was as old as splitting.

**Fix.** The search covers the ancestors' fences too.

**Test.** `SplitTest.aChildRecoversFromAnUnsplitTwinThoughItsParentIsIdle`.

**Cost.** None.
