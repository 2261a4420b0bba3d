package larkspur.spi;

import larkspur.spi.v1.StoredCall;

/**
 * One request to a provider, about a subject.
 *
 * @param replay how often an operator had replayed the subject when the work behind this call began
 * @param inDoubt whether a request under its key may have executed, or may yet. That key must be closed before another is used
 * @param deadline the {@linkplain Transaction#providerMillis provider's time} from which the call must not be made, or 0
 */
public record Call(Operation operation, Request request, CallKey key, int replay, boolean inDoubt, long deadline) {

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
        /** See {@link Prefetchable}. */
        default long prefetch() {
            return 0;
        }

        /** What operators call this work, which is the operation's name unless the request puts it to another use. */
        default String kind(Operation operation) {
            return operation.word();
        }

        /** Whether it makes an effect anew that has just been undone, so that the subject has none until this call is answered. */
        default boolean replacesAnEffect() {
            return false;
        }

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
         * Stands in for a call that can't be loaded. It has only the key and is in doubt, so its service can
         * adopt what the provider has done, or else park it.
         */
        Call salvage(Operation operation, StoredCall stored);
    }

    /** Each provider witnesses only what it has heard, so some calls are safe only once both have vouched for the store. */
    public boolean needsBothFences() {
        return operation.needsBothFences() || request.needsBothFences(operation);
    }

    /** See {@link Request#kind}. */
    public String kind() {
        return request.kind(operation);
    }

    /** The same call under its next key, which is not in doubt. */
    public Call withNextKey() {
        return withKey(key.next()).withDoubt(false);
    }

    public Call withKey(CallKey other) {
        return new Call(operation, request, other, replay, inDoubt, deadline);
    }

    public Call withDoubt(boolean sent) {
        return new Call(operation, request, key, replay, sent, deadline);
    }

    public Call inReplay(int number) {
        return new Call(operation, request, key, number, inDoubt, deadline);
    }

    public Call asking(Request other, long otherDeadline) {
        return new Call(operation, other, key, replay, inDoubt, otherDeadline);
    }
}
