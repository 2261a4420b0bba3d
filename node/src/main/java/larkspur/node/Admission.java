package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.directory.ClusterId;
import larkspur.directory.v1.News;
import larkspur.node.v1.Welcome;
import larkspur.transport.Trust;

/** What a node that joins was told at this start. If no founder answered, that may hold keys which have since been replaced. */
record Admission(Applicant applicant, Welcome welcome, Trust trust) {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** The member's map, unless it may be a leftover of a restore that would replace this folder's. */
    Optional<News> map() {
        return Optional.of(welcome.getMap())
                .filter(map -> map.getVersion() > 0)
                .filter(_ ->
                        welcome.getConfirmed() || applicant.history().cluster().equals(ClusterId.NONE));
    }

    /**
     * Asks until a founder answers, and passes its welcome on. Returns at once if the node started with those. Meanwhile it passes
     * on any later settings that another node has, since this one may be on an old disk.
     *
     * @param nodes the URLs of the cluster's nodes
     */
    void awaitFounder(Supplier<List<URI>> nodes, Consumer<Welcome> listener) throws InterruptedException {
        Welcome current = welcome;
        while (!current.getFirstHand()) {
            Optional<Welcome> later = applicant.withFoundersSettings(current, trust);
            if (later.isEmpty()) {
                later = applicant.withLaterSettings(current, nodes.get(), trust);
            }
            if (later.isPresent()) {
                current = later.get();
                applicant.remember(current);
                listener.accept(current);
            } else {
                Thread.sleep(PAUSE);
            }
        }
    }
}
