# An amended capture went to an adapter that doesn't take one (B16)

**Found by** a model reviewer.

**How it showed.** An adapter stopped declaring `amendments` while an amended order waited. The node refused new amendments, and still sent it the amended capture. In the other direction, an amendment was refused for up to 30 s after the adapter had gained the ability.

**Cause.** The ability was checked only as the pass came in, and only in the node's memory.

**Fix.** A node holds each amended call back while its adapter is known to lack the ability, asks the adapter again at each try, and raises `adapter_lacks_ability`. It also asks again before it refuses a pass.
A reservation's `partial` needs no such check, since an adapter that ignores it answers `out_of_stock`.

**Tests.** `DisagreeingAdapterTest.anAmendedCallWaitsForAnAdapterThatTakesItAndOtherCallsDoNot` and `anAmendmentIsTakenAsSoonAsItsAdapterHasTheAbility`.

**Cost.** Amended calls no longer go in batches.
