package larkspur.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.archive.Intakes;
import larkspur.directory.Directory;
import larkspur.engine.Saga;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.routing.Requests;
import larkspur.engine.transactions.StoreId;
import larkspur.feed.Outboxes;
import larkspur.intake.Intake;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.ReadFeed;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.ShardMap;

/** Connects the archive and the feed to the runtime. */
record IntakesView(
        int self,
        boolean isAlone,
        Directory directory,
        MapPlacement placement,
        Saga saga,
        Requests<Request, Reply> intake,
        DiskWatch filling)
        implements Intakes, Outboxes {

    @Override
    public int shards() {
        return placement.shards();
    }

    @Override
    public ShardMap shardMap() {
        return placement.shardMap();
    }

    @Override
    public boolean leads(int shard) {
        return saga.leaderOf(new StoreId(Intake.NAME, shard)) == self;
    }

    @Override
    public int timelineOf(int shard) {
        return saga.fenceOf(placement.groupOf(new StoreId(Intake.NAME, shard)))
                .map(fence -> fence.fence().timeline())
                .orElse(0);
    }

    @Override
    public Optional<String> lineageOf(int shard) {
        return saga.fenceOf(placement.groupOf(new StoreId(Intake.NAME, shard))).map(GroupFence::lineage);
    }

    @Override
    public List<Integer> nodesOf(int shard) {
        return placement.nodesOfShard(shard);
    }

    @Override
    public boolean isPressed(int shard) {
        return filling.isShort(shard);
    }

    @Override
    public int clusterVersion() {
        return directory.clusterVersion();
    }

    @Override
    public void refreshSettings(Consumer<Boolean> then) {
        directory.refresh(then);
    }

    @Override
    public void ask(int shard, ArchiveRequest.Builder archiveRequest, Consumer<Optional<Reply>> then) {
        ask(shard, Request.newBuilder().setChore(archiveRequest), then);
    }

    @Override
    public void read(int shard, ReadFeed request, Consumer<Optional<FeedPage>> then) {
        ask(shard, Request.newBuilder().setReadFeed(request), reply -> then.accept(reply.map(Reply::getFeedPage)));
    }

    private void ask(int shard, Request.Builder request, Consumer<Optional<Reply>> then) {
        intake.ask(
                shard,
                request.build(),
                Duration.ZERO,
                reply -> then.accept(Optional.of(reply)),
                _ -> then.accept(Optional.empty()));
    }
}
