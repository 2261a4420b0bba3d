# After all nodes restarted, a cancellation needed both providers

K126, found by a model tester in release 0.4.0.

**How it showed.** With one provider down, a new order's cancellation and a charged order's shipment got only 503.

**Cause.** A note needs both fences once a booking may have been asked for. Intake's news can trail, so it took that to be true of every moving order.

**Fix.** Shipping knows whether it has begun, and adds that to what intake knows. Payment goes by intake's word alone, since its own fence already bars a rival's capture. `fence.pml` was changed first, and has no violation in any of its three configurations. A charged order's shipment needs only the warehouse.

An order that has reached shipping and is not charged still needs both. With only the warehouse's fence the model charges a cancelled order.

**Test.** `WaitingNotesTest.afterAPowerCutOneProviderIsEnough`, and `NotesTest`.

**Cost.** Cancellations get this from cluster version 5, since shipping of 0.4.0 adds nothing.
