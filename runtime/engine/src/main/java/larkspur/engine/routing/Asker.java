package larkspur.engine.routing;

import java.util.function.Consumer;

/** Hears how a request to a shard ends. Exactly one of {@link #answered} and {@link #failed} is called, once. */
public interface Asker<R> {
    static <R> Asker<R> of(Consumer<R> onReply, Consumer<Requests.Failure> onFailure) {
        return new Asker<>() {
            @Override
            public void answered(R reply) {
                onReply.accept(reply);
            }

            @Override
            public void failed(Requests.Failure failure) {
                onFailure.accept(failure);
            }
        };
    }

    /** Whether its caller has gone. The request is then neither sent on nor begun here. */
    default boolean isGone() {
        return false;
    }

    /** The request may wait for a change. Running the task, at any later time, has it answered without waiting on. */
    default void mayEndWait(Runnable task) {}

    /** Another node leads the shard, and its reply is about to be given. */
    default void forwardedTo(int leader) {}

    /** The request certainly took no effect, and never will. Its failure is about to be given. */
    default void tookNoEffect() {}

    void answered(R reply);

    void failed(Requests.Failure failure);
}
