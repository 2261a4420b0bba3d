package larkspur.rules;

import larkspur.rules.v1.StoredCall;

/**
 * One request to a provider, about a subject.
 *
 * @param replay how often an operator had replayed the subject when the work behind this call began
 * @param incarnation the store's, when its service last knew all that had been done for the subject. If that is not the present
 *     one, the subject is looked up before the call is made
 * @param deadline the {@linkplain Transaction#providerMillis provider's time} from which the call must not be made, or 0
 */
public record Call(
        Operation operation, Request request, CallKey key, int replay, Doubt doubt, int incarnation, long deadline) {
    /** Whether a request under the call's key may have executed, or may yet. Stored by position. */
    public enum Doubt {
        NONE,
        /** One has been sent. */
        SENT,
        /** A look-up is closing the key, and none has been sent, unless at a time which a restore has forgotten. */
        CLOSING
    }

    /** Something that a provider does. */
    public interface Operation {
        /** The provider's name for it. */
        String word();

        /** Whether all its calls {@linkplain Call#needsBothFences need both fences}. */
        default boolean needsBothFences() {
            return false;
        }
    }

    /** What a call says besides its subject's body. Only the service and its provider look inside. */
    public interface Request {
        /** Whether the call must wait for the fence at every provider, and not only at its own. */
        default boolean needsBothFences(Operation operation) {
            return false;
        }
    }

    /** How a service's calls are kept: as a record in a slot while in flight, and as a row while they wait. */
    public interface Format {
        void write(Call call, RecordWriter record);

        Call read(RecordReader record);

        StoredCall store(Subject subject, Call call);

        /** Lets the subject learn its body and trace. */
        Call load(Subject subject, StoredCall stored);

        /**
         * Stands in for a call that can't be loaded. It has only the key, is in doubt, and needs reconciling, so its service can
         * adopt what the provider has done, or else park it.
         */
        Call salvage(Operation operation, StoredCall stored);
    }

    /** Whether its key must be closed before another is used. */
    public boolean inDoubt() {
        return doubt != Doubt.NONE;
    }

    /** Each provider witnesses only what it has heard, so some calls are safe only once both have vouched for the store. */
    public boolean needsBothFences() {
        return operation.needsBothFences() || request.needsBothFences(operation);
    }

    public Call closing() {
        return inDoubt() ? this : new Call(operation, request, key, replay, Doubt.CLOSING, incarnation, deadline);
    }

    /** The same call under its next key, which is not in doubt. */
    public Call withNextKey() {
        return withKey(key.next()).withDoubt(false);
    }

    public Call withKey(CallKey other) {
        return new Call(operation, request, other, replay, doubt, incarnation, deadline);
    }

    public Call withDoubt(boolean sent) {
        return new Call(operation, request, key, replay, sent ? Doubt.SENT : Doubt.NONE, incarnation, deadline);
    }

    public Call inReplay(int number) {
        return new Call(operation, request, key, number, doubt, incarnation, deadline);
    }

    public Call asOf(int number) {
        return number == incarnation ? this : new Call(operation, request, key, replay, doubt, number, deadline);
    }

    public Call asking(Request other, long otherDeadline) {
        return new Call(operation, other, key, replay, doubt, incarnation, otherDeadline);
    }
}
