package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.directory.ClusterId;
import larkspur.directory.Directory;
import larkspur.directory.History;
import larkspur.node.v1.JoinResponse;
import larkspur.transport.NettyLoop;

/**
 * Notices that a node runs on a folder of another cluster, if no other could tell it so as it started. Its peers refuse its connections, so it
 * would otherwise wait for them forever.
 *
 * @param members those that its options name, whose word would have stopped it at its start too. A node that joined knows the founders only from
 *     its folder, and their machines may serve another cluster by now
 */
record ForeignFolderWatch(JoinClient client, List<URI> members, NettyLoop loop, Directory directory) {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** Calls the listener at most once, on a thread of its own, with a sentence. */
    void start(Consumer<String> listener) {
        Thread.ofVirtual().name("foreign-folder-watch").start(() -> {
            try {
                awaitConflict().ifPresent(listener);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private Optional<String> awaitConflict() throws InterruptedException {
        Thread.sleep(PERIOD);
        while (!loop.call(directory::isConfirmed)) {
            Optional<String> conflict = client.firstAnswer(
                            members, JoinClient.enquiry().build(), JoinResponse::getConfirmed)
                    .flatMap(answer ->
                            loop.call(() -> conflictWith(answer.getMap().getCluster())));
            if (conflict.isPresent()) {
                return conflict;
            }
            Thread.sleep(PERIOD);
        }
        return Optional.empty();
    }

    /** Two clusters may both be meant to run, so a node that has been confirmed meanwhile stays. */
    private Optional<String> conflictWith(String cluster) {
        History own = directory.clusterMap().history();
        return directory.isConfirmed() || ClusterId.agree(own.cluster(), cluster)
                ? Optional.empty()
                : Optional.of(own.conflictWith(cluster));
    }
}
