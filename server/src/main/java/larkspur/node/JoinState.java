package larkspur.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.directory.ClusterId;
import larkspur.directory.v1.News;
import larkspur.node.v1.JoinResponse;
import larkspur.transport.Trust;

/** What a node that joins was told at this start. If no founder answered, the founders may have moved since. */
record JoinState(JoinProcedure joiner, JoinResponse welcome, Trust trust) {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** The member's map, unless it may be a leftover of a restore that would replace this folder's. */
    Optional<News> map() {
        return Optional.of(welcome.getMap())
                .filter(map -> map.getVersion() > 0)
                .filter(_ ->
                        welcome.getConfirmed() || joiner.history().cluster().equals(ClusterId.NONE));
    }

    /** Asks until a founder answers, and passes its welcome on. Returns at once if the node started with one. */
    void awaitFounder(Consumer<JoinResponse> listener) throws InterruptedException {
        if (welcome.getFirstHand()) {
            return;
        }
        Optional<JoinResponse> founders = Optional.empty();
        while (founders.isEmpty()) {
            Thread.sleep(PAUSE);
            founders = joiner.askFounders(welcome, trust);
        }
        joiner.remember(founders.get());
        listener.accept(founders.get());
    }
}
