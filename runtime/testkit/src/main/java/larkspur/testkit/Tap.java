package larkspur.testkit;

import com.google.protobuf.MessageLite;
import java.util.function.IntConsumer;
import larkspur.platform.Network;
import org.jspecify.annotations.Nullable;

/** A network whose outgoing messages are first shown to a filter. */
public record Tap(Network network, Filter filter) implements Network {
    /** Returns what to send instead, or null to lose it. */
    public interface Filter {
        @Nullable
        MessageLite pass(int to, Topic topic, MessageLite message);
    }

    @Override
    public void send(int to, Topic topic, MessageLite message) {
        MessageLite passed = filter.pass(to, topic, message);
        if (passed != null) {
            network.send(to, topic, passed);
        }
    }

    @Override
    public void hurry(int to) {
        network.hurry(to);
    }

    @Override
    public void onUnreachable(IntConsumer listener) {
        network.onUnreachable(listener);
    }

    @Override
    public void listen(Topic topic, Receiver receiver) {
        network.listen(topic, receiver);
    }
}
