package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.api.Cluster;
import larkspur.api.v1.NodeReport;
import larkspur.intake.Intake;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.replication.StoreId;
import larkspur.saga.Placement;
import larkspur.saga.Requests;
import larkspur.saga.Saga;

/** Connects the API to the runtime. */
record ClusterView(
        NodeSettings settings, Placement placement, Saga saga, Requests<Request, Reply> intake, Reports reports)
        implements Cluster {
    @Override
    public int self() {
        return settings.id();
    }

    @Override
    public List<String> nodeUrls() {
        return settings.nodes().stream().map(URI::toString).toList();
    }

    @Override
    public int shards() {
        return placement.shards();
    }

    @Override
    public List<Integer> nodesOf(int shard) {
        StoreId store = new StoreId(Intake.NAME, shard);
        return Stream.concat(Stream.of(saga.leaderOf(store)), placement.nodesOf(placement.groupOf(store)).stream())
                .distinct()
                .toList();
    }

    @Override
    public void ask(int shard, Request request, Duration wait, Consumer<Outcome> callback) {
        intake.ask(
                shard,
                request,
                wait,
                reply -> callback.accept(new Answered(reply)),
                failure -> callback.accept(
                        switch (failure) {
                            case OVERLOADED -> Undecided.OVERLOADED;
                            case UNAVAILABLE -> Undecided.UNAVAILABLE;
                        }));
    }

    @Override
    public void report(int node, Consumer<Optional<NodeReport>> callback) {
        reports.ask(node, callback);
    }
}
