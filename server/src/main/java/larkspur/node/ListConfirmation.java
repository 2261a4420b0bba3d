package larkspur.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import larkspur.directory.v1.NodeRecord;
import larkspur.node.v1.ListStanding;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Network.Topic;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that joined from calling providers by a list that it only remembers. The founders may have changed to other records
 * while it was stopped, and a call made at the old ones would be made again at the new. Nodes connect only if their {@link
 * ProviderRegions} agree, so any word from a confirmed node confirms the list.
 */
final class ListConfirmation {
    private static final Logger LOG = LoggerFactory.getLogger(ListConfirmation.class);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int ASKED_AT_ONCE = 4;
    private static final HttpClient.NotSent UNCONFIRMED =
            new HttpClient.NotSent("no founder has confirmed this node's list of providers since it started");

    private final Loop loop;
    private final Network network;
    private final int node;
    private final int founders;

    /** Nodes that have their list from another. That includes a founder that was started with {@code --join}. */
    private final Set<Integer> joined = new HashSet<>();

    private boolean confirmed;
    private int asked;

    /** Make it on the loop. */
    ListConfirmation(Loop loop, Network network, int node, int founders, boolean firstHand) {
        this.loop = loop;
        this.network = network;
        this.node = node;
        this.founders = founders;
        this.confirmed = firstHand;
        joined.add(node);
        network.listen(Topic.PROVIDER_LIST, (from, message) -> hear(from, ListStanding.parseFrom(message)));
    }

    /** @param isNeeded whether a node holds a replica, or may hold one since this node's map is not known to be current */
    void start(Supplier<List<NodeRecord>> seats, IntPredicate isNeeded) {
        if (!confirmed) {
            LOG.warn("Calling no provider until a founder has confirmed their addresses. Start one. If none is left,"
                    + " drain them or declare them gone");
            ask(seats, isNeeded);
        }
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /** A client that sends nothing until the list is confirmed. */
    HttpClient guard(HttpClient provider) {
        return new HttpClient() {
            @Override
            public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
                if (confirmed) {
                    provider.send(request, timeout, callback);
                } else {
                    loop.execute(() -> callback.accept(UNCONFIRMED));
                }
            }

            @Override
            public int concurrency() {
                return provider.concurrency();
            }
        };
    }

    private void ask(Supplier<List<NodeRecord>> seats, IntPredicate isNeeded) {
        List<NodeRecord> all = seats.get();
        if (all.stream().limit(founders).noneMatch(founder -> mayHaveAnotherList(founder, isNeeded))) {
            confirm();
        }
        if (confirmed) {
            return;
        }
        for (int count = 0; count < Math.min(ASKED_AT_ONCE, all.size()); count++) {
            asked %= all.size();
            NodeRecord seat = all.get(asked++);
            if (seat.getNode() != node && seat.getState() != NodeRecord.State.GONE) {
                tell(seat.getNode(), true);
            }
        }
        loop.schedule(PAUSE, () -> ask(seats, isNeeded));
    }

    /** A founder that has left may never run again, so it is not waited for. Nor is a lost one whose replicas have been rebuilt elsewhere. */
    private boolean mayHaveAnotherList(NodeRecord founder, IntPredicate isNeeded) {
        return !joined.contains(founder.getNode())
                && (founder.getState() != NodeRecord.State.LOST || isNeeded.test(founder.getNode()))
                && founder.getState() != NodeRecord.State.DRAINING
                && founder.getState() != NodeRecord.State.GONE;
    }

    private void hear(int from, ListStanding standing) {
        if (standing.getConfirmed()) {
            confirm();
        } else {
            joined.add(from);
        }
        if (standing.getWantsAnswer()) {
            tell(from, false);
        }
    }

    private void tell(int other, boolean wantsAnswer) {
        network.send(
                other,
                Topic.PROVIDER_LIST,
                ListStanding.newBuilder()
                        .setConfirmed(confirmed)
                        .setWantsAnswer(wantsAnswer)
                        .build());
    }

    private void confirm() {
        if (!confirmed) {
            confirmed = true;
            LOG.info("The providers' addresses are confirmed");
        }
    }
}
