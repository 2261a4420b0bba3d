# A late try made an order after its key was refused

**Found by** an independent model tester of the clients, and for plain abandoned requests by a model tester who kept a record of requests.

**How it showed.** With a full backlog and a frozen leader, `place` said `Undecided` and then `Refused`. When the node woke, the first try
was still in its socket, and made an order that was charged. With no refusal at all, 20 of 20 orders were charged 30 s after their callers had hung up.

**Cause.** A refusal left no trace, and a request had no age. The client's guard covered only the tries of one call. A node never asked
whether a caller was still there, and could not have known: the hang-up lies behind the request in the socket.

**Fix.**
- `RefusalFence`: each try carries a fencing token. A refusal raises the token that its key needs. A try with less makes nothing and is
  told the new one, so only a live sender can go on. The Java client carries the token. For other callers the node does, and renews it
  only for a request that is under a second old and whose connection is open.
- `Pauses` and `LateWrites`: after the loop stood still, a write waits 25 ms for a hang-up to be read, or is dropped if the pause was 5 s or more.
  A leader drops forwarded writes after a pause of 3 s. An abandoned request is not sent on to a new leader, or begun after waiting for room.
- The client's side of proxies: an answer that is not the API's own, such as a proxy's 400 or 429, threw an exception that meant "nothing was changed". It is now `Undecided`.

**Designs that were dropped.** A deadline by the time of day makes refusals depend on two machines' clocks. Remembering keys in the client
fails when the shopper's retry reaches another storefront server. A row for each refused key grows without bound just when the disk is full,
which is why keys share 1,024 rows, and a row is written only if a token was issued since its last write.

**What the first fix missed**, found by an independent model tester who attacked it. An interrupted `place` returned `Undecided`, but its retries went on in the background and renewed their
token as a live caller would: 3 of 38 refused keys were then charged. A call that has returned now sends nothing more. The same went for a second call with the key that is
still open on the client, so a refusal is `Undecided` while there is one.

**What can't be had.** A try with no token that a proxy holds back, and whose hang-up it hides, is byte for byte the retry that the manual tells a
caller to send after a refusal. No node can take one and drop the other. A cluster can now [require the token](../lending-a-token.md#behind-a-proxy). A request that the leader had
begun before its caller left also still commits, but then no refusal follows, since the key exists.

A second model read that argument for holes, and found none. Refusing a key's first few tries without a token only moves the problem, since some try must be taken in the end, and the held one may be that.
Refusing all of them, or redirecting to a URL with the token, proves that the sender is there, but stops every caller that retries as release 0.2.0 told it to and follows no redirect.

**Tests.** `LateRequestTest` (8 of its cases failed with the fence, the pause and the hang-up switched off), and `OrderClientTest`. `verify` and the
simulation no longer excuse an order that a given-up try made after a refusal, and the simulation's shoppers carry tokens.

**Cost.** A new header and two small tables. After refusals, each client pays one more request for each shard, and a refused key's retry pays one too.
Callers without a token wait 25 ms longer for five minutes after a refusal in their shard. A node that wakes after 5 s answers writes with 503 for half a second.
