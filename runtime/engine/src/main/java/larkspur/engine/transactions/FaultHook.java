package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.function.BiConsumer;

/** Planted bugs, with which operators and tests rehearse poison. Each method may throw as a rule would. */
public interface FaultHook {
    FaultHook NONE = new FaultHook() {};

    /** A service has handled an event, and all that it decided must be dropped if this throws. */
    default void onEvent(String service, ByteString subject) {}

    /** Any rule of a service reads its state of a subject. */
    default void onRead(String service, ByteString subject) {}

    /** This drill, with one more bug. */
    default FaultHook andOnEvent(BiConsumer<String, ByteString> bug) {
        FaultHook first = this;
        return new FaultHook() {
            @Override
            public void onEvent(String service, ByteString subject) {
                first.onEvent(service, subject);
                bug.accept(service, subject);
            }

            @Override
            public void onRead(String service, ByteString subject) {
                first.onRead(service, subject);
            }
        };
    }
}
