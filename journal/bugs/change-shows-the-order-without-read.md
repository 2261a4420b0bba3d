# B21: tokens without `read` read whole orders

**Found by** a model tester.

**How it showed.** A token with only `pass:payment` woke an order that had no wait, and got the order with its address and private metadata. Nothing was recorded, since nothing had changed. `cancel` and `pass:NAME` read any order that somebody else had cancelled or passed.

**Cause.** Every change answers with the order, and only customers' tokens had a narrower view.

**Fix.** The one place that writes a change's answer gives a member without `read` only `id`, `customer`, `version` and `status`. Blanking the other fields would have kept the schema, but would have shown a false total.

**Test.** `ReadScopeTest`.

**Cost.** A tool that read the rest of that answer needs the scope `read`.
