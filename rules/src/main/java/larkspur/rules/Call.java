package larkspur.rules;

import larkspur.rules.v1.StoredCall;

/**
 * One request to a provider, about a subject.
 *
 * @param replay how often an operator had replayed the subject when the work behind this call began
 * @param inDoubt a request under this key may have executed, or may yet
 * @param incarnation the store's, when its service last knew all that had been done for the subject. If that is not the present
 *     one, the subject is looked up before the call is made
 * @param deadline the {@linkplain Transaction#providerMillis provider's time} from which the call must not be made, or 0
 */
public record Call(
        Operation operation,
        Request request,
        CallKey key,
        int replay,
        boolean inDoubt,
        int incarnation,
        long deadline) {
    /** Something that a provider does. */
    public interface Operation {
        /** The provider's name for it. */
        String word();
    }

    /** What a call says besides its subject's body. Only the service and its provider look inside. */
    public interface Request {}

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

    /** The same call under its next key, which is not in doubt. */
    public Call withNextKey() {
        return withKey(CallKey.after(key.tries())).withDoubt(false);
    }

    public Call withKey(CallKey other) {
        return new Call(operation, request, other, replay, inDoubt, incarnation, deadline);
    }

    public Call withDoubt(boolean doubt) {
        return new Call(operation, request, key, replay, doubt, incarnation, deadline);
    }

    public Call inReplay(int number) {
        return new Call(operation, request, key, number, inDoubt, incarnation, deadline);
    }

    public Call asOf(int number) {
        return number == incarnation ? this : new Call(operation, request, key, replay, inDoubt, number, deadline);
    }

    public Call asking(Request other, long otherDeadline) {
        return new Call(operation, other, key, replay, inDoubt, incarnation, otherDeadline);
    }
}
