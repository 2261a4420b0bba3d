package larkspur.platform;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * Messages between the nodes of one cluster, which are named by number. A message may be lost, repeated or overtaken, but
 * never changed. All calls, both ways, are on the loop.
 */
public interface Network {
    /** Sending a larger message is a bug, and throws. */
    int MOST_MESSAGE_BYTES = 64 << 20;

    /** Keeps the layers that share a connection apart. The numbers are part of the wire format. */
    enum Topic {
        REPLICATION(1),
        SAGA(2),
        NODE(3),
        SHORT_OF_DISK(4),
        DIRECTORY(5),
        DISK_FILLING(6),
        PROVIDER_REGIONS(7),
        FEED(9),
        SERVICES(10),
        PROVIDER_LIST(12),
        ARCHIVE(15),
        BACKUP(16),
        LOAD(20);

        public final int number;

        Topic(int number) {
            this.number = number;
        }
    }

    /** Queues a message for the tick's flush. It is dropped if the peer is away or too much is queued for it. */
    void send(int node, Topic topic, MessageLite message);

    /** Lets what is queued for the node leave without waiting for a tick. */
    void hurry(int node);

    /** Sets the one receiver of a topic. */
    void listen(Topic topic, Receiver receiver);

    /**
     * Sets the one listener that hears of each failed attempt to connect to a node. That is how a process that has ended
     * shows at once. It is a hint: the node may be alive, and one that is frozen or has lost power shows late or never.
     */
    void onUnreachable(IntConsumer listener);

    /** Which peer has lately been refused for its release, and why, in sentences. */
    default Optional<String> versionMismatch() {
        return Optional.empty();
    }

    /** Takes the messages of one topic. */
    interface Receiver {
        /** The message may be kept. */
        void receive(int fromNode, ByteString message) throws InvalidProtocolBufferException;
    }
}
