package larkspur.spi;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Optional;

/** A service that answers requests from outside. A reply leaves only once all that it read and wrote is committed and current. */
public interface RequestHandler<Q extends MessageLite, R extends MessageLite> extends Service {
    int NO_BUCKET = -1;

    R answer(Transaction tx, Q request);

    /** Whether a request that may have been served can be sent again and get a true answer. */
    boolean isRepeatable(Q request);

    /** Whether its reply promises that a change will last, and so waits for the backup in a cluster that asks for that. */
    default boolean awaitsBackup(Q request) {
        return isWrite(request);
    }

    /** Whether a stray copy that was served after a refusal could have an effect. Each term takes such a request at most once. */
    default boolean isWrite(Q request) {
        return isSheddable(request) || !isRepeatable(request);
    }

    /** Whether it brings new work, and so is the first to be turned away when a node is overloaded. */
    boolean isSheddable(Q request);

    /** One of a few numbers. An overloaded node shares its time between the kinds, so a crowd of one delays no other. */
    default int kindOf(Q request) {
        return isSheddable(request) ? 1 : 0;
    }

    /** Whether rows that are not cached are fetched for it off the loop, and it is then answered anew. That holds for any request with a {@linkplain #readerOf reader} too. */
    default boolean fetchesRows(Q request) {
        return isSheddable(request);
    }

    /** The bucket whose shard alone may answer it, or {@link #NO_BUCKET} if it is meant for whichever shard it is sent to. */
    default int bucketOf(Q request) {
        return NO_BUCKET;
    }

    /** The same for each try of a sheddable request. */
    default int keyHashOf(Q request) {
        return request.toByteString().hashCode();
    }

    /**
     * The customer whose share of the node a read counts against, or "" for a request that has none. A request that has one must
     * be repeatable, since it may be refused after it has been answered.
     */
    default String readerOf(Q request) {
        return "";
    }

    /** How much work it brings, in bytes. A service can spare a request that is served where it came in from being measured. */
    default int weightOf(Q request) {
        return request.getSerializedSize();
    }

    /** The same for a reply. It may be too high as long as it stays small. */
    default int sizeOf(R reply) {
        return reply.getSerializedSize();
    }

    /** Whether a sheddable request turned out to bring no new work. Its reply can then be far larger than the request. */
    default boolean answersARepeat(R reply) {
        return false;
    }

    /** When time alone may change a reply that is held back. Its request is then answered anew. */
    default long nanosUntilChange(R reply) {
        return Long.MAX_VALUE;
    }

    /**
     * If a better reply may be had in a moment: the request to answer instead, once what the transaction {@linkplain
     * Transaction#awaitChange awaits} has changed. The transaction commits meanwhile. After two seconds the reply stands as it is.
     */
    default Optional<Q> followUp(Q request, R reply) {
        return Optional.empty();
    }

    /**
     * Whether it is a refusal for want of room that other shards may yet give. Its transaction may then be dropped, and its request
     * answered anew after later ones.
     */
    default boolean lacksRoom(R reply) {
        return false;
    }

    /** Whether a closed shard serves it, as it must a request to recover. Any other is answered as unavailable. */
    default boolean isServedWhileClosed(Q request) {
        return false;
    }

    Parser<Q> requests();

    Parser<R> replies();
}
