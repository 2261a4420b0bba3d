package larkspur.step;

import larkspur.events.Mark;
import larkspur.events.Operation;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.step.v1.StepRow.Phase;

/** Takes a step's effect back when its order ends, and goes on from an undo that has been made. */
record Undoing(OpenStep step) {
    void end(boolean mark) {
        step.tx.takeParked(step.subject.key());
        if (step.state == null) {
            undoUnmade(mark);
            return;
        }
        switch (step.state.phase()) {
            case DONE -> undoFinally(step.state.madeKey());
            case PARKED -> {
                if (step.state.parkedCall().inDoubt()) {
                    undoFinally(step.state.parkedCall().key());
                } else {
                    undoUnmade(mark);
                }
            }
            case REVERSING, REVERSING_TO_RESUME, FOLLOWING_UP -> {
                step.retryRefused(step.state);
                step.save(new StepState(
                        Phase.FOLLOWING_UP,
                        null,
                        null,
                        null,
                        null,
                        step.replay,
                        step.tries,
                        step.hold,
                        step.incarnation()));
            }
            case MARKING -> announceUndone(step.replay);
            case CALLING, UNRECOGNIZED -> throw new IllegalStateException("an order ended during its forward call");
        }
    }

    void dismiss(StepState current) {
        boolean waits = step.hold.confirmed()
                ? current.refused() != null || step.isIn(Phase.PARKED)
                : current.refused() != null && step.hasEnded();
        if (waits && step.hold.confirmed()) {
            // The money may be collected by other means, so no replay after a restore must charge the card.
            step.tries = step.tries.atLeast(Operation.VOID, Mark.DISMISSED.triesBefore());
            mark();
        } else if (waits) {
            if (step.isIn(Phase.FOLLOWING_UP)) {
                step.rules.dismissed(isDeclined()).ifPresent(event -> step.publish(step.replay, event));
            }
            step.remove();
        }
    }

    /** This step knows of no call that may have taken effect. If it is behind, the undo is aimed once the order is looked up. */
    private void undoUnmade(boolean mark) {
        if (step.behind) {
            undoFinally(CallKey.after(step.tries.forward()));
        } else {
            finishUndo(mark, step.replay);
        }
    }

    /** Nothing waits for the mark, so that a cancellation frees the card and the goods even while one provider is down. */
    private void finishUndo(boolean mark, int inReplay) {
        if (mark) {
            mark();
        } else if (step.state != null) {
            step.remove();
        }
        announceUndone(inReplay);
    }

    /** The undo names a key that has never been used. */
    private void mark() {
        step.callUndo(CallKey.after(step.tries.forward()));
        step.enter(Phase.MARKING, null);
    }

    private void undoFinally(CallKey key) {
        step.callUndo(key);
        step.enter(Phase.FOLLOWING_UP, null);
    }

    /** @param certain whether nothing of the step's work is left */
    void undone(Call undo, boolean certain) {
        StepState current = step.existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            step.submit(current.parkedCall());
            step.enter(Phase.CALLING, null);
        } else if (current.phase() == Phase.REVERSING) {
            step.amend(Phase.PARKED, current.parked(), current.refused());
            // A confirmed order never says that it has no hold, since a replay may give it one.
            if (certain && !step.hold.confirmed()) {
                // This is news of the parked call. The undo may belong to a later replay, whose call is yet to come.
                announceUndone(current.parkedCall().replay());
            }
        } else if (current.phase() == Phase.MARKING) {
            step.remove();
        } else {
            // An undo that was under way before the cancellation is no mark of it.
            boolean unmarked = Mark.of(step.tries.undo() + 1).isPresent()
                    && Mark.of(undo.key().tries()).isEmpty();
            finishUndo(unmarked, Math.max(step.replay, current.endedInReplay()));
        }
    }

    private boolean isDeclined() {
        return Mark.DECLINED.isOn(step.tries.undo() + 1);
    }

    private void announceUndone(int inReplay) {
        step.rules.undone(isDeclined()).ifPresent(event -> step.publish(inReplay, event));
    }
}
