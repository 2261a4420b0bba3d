# Cancelling an order that is still moving

Until 0.3.0 only a stuck order could be cancelled. Two seconds after checkout the storefront got 403 and the operator 409, and the card was charged.

Keeping the card uncharged was easy, since only intake confirms, and a wish to cancel already barred that. The hard part is undoing. A stuck order
has no forward work under way, and a moving one may have a call in flight or a start event on its way. Steps forget an order once they have undone it,
so a start event that came after the undo would book goods that nobody ever unbooks.

## The options

| Option | What it costs |
|---|---|
| Tell every step at once, and have each keep a tombstone | No step can know when its tombstone may go, since the start event comes from another sender. They would stay for good, or expire on a guess |
| Intake waits until the order is at rest, and then undoes it | An order that is cancelled during its authorization is still reserved and booked |
| **The cancellation takes the way of the start events**, from payment to stock to shipping | Two more events for a cancelled order, and no row |

We chose the third. One sender's events come in order, so a step that has no state when the cancellation arrives will never be started.
A stuck order still goes straight to shipping, so its undoing doesn't depend on payment's service.

A healthy order pays one number in each step's record, and one read of its slot before each forward call. That read is how a call that waits in a
queue is withdrawn: queues have no index by order, so the call is dropped when its turn comes.

## What went wrong on the way

`ChoreographyTest` plays 30,000 interleavings of the rules, and found the first two of these.

- **Passing the cancellation on during a call.** At first stock did so at once, to free the hold even while the warehouse was down. A reservation in flight
  then executed after the void. It was released later, but it broke the promised sequence. Each step now holds the cancellation until its call has ended,
  which also took less code. The price is that a hold can stand for a retry budget in an outage of the warehouse.
- **A replay that waited for a void.** Payment was between calls, so it passed the cancellation on, and authorized again when the void was answered. Stopping now ends that wait too.
- **Order has one exception.** An event whose handler throws is tried again behind later ones. A step with no state therefore asks its inbox whether a start
  is waiting, and defers the cancellation if so.
- **The read before a call can throw.** Two of the first simulated seeds stopped a node with a poisoned row. The call now goes ahead, and its verdict meets the same row.

A moving order's note always waits for both fences after a cold start, since intake's `step` may trail a booking that has been asked for.

The 409's code changed from `not_stuck` to `not_cancellable`. The old one also meant "already cancelled", and a program that read it so would now be wrong.
