package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import larkspur.directory.v1.Berth;
import larkspur.directory.v1.Briefing;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.DirectoryMessage;
import larkspur.directory.v1.Heartbeat;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Seat;
import larkspur.directory.v1.Verdict;
import larkspur.platform.Network;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the directory. It keeps the node's map, on disk too, and has the node hold the replicas that the map gives
 * it. The map only ever holds what the directory's own group has committed. Use it on the loop.
 */
public final class Directory {
    public static final GroupId GROUP = new GroupId("directory", 0);

    /** How a command ended. */
    public sealed interface Outcome {}

    /** This node's map shows it. */
    public record Done() implements Outcome {}

    /** Nothing has changed. */
    public record Refused(String reason) implements Outcome {}

    /** It may have been carried out. */
    public record NoAnswer() implements Outcome {}

    private final Resident self;
    private final Stores stores;
    private final Atlas atlas;
    private final Courier courier;
    private final Petitions petitions;
    private final Inquiry inquiry;
    private BiFunction<GroupId, Store, Store.Leader> onLeading = (group, _) -> {
        throw new IllegalStateException(group + " was opened before the start");
    };
    private @Nullable Keeper keeper;

    /** Reads the node's last map. */
    public Directory(Founding founding, Resident self, Stores stores) {
        this.self = self;
        this.stores = stores;
        this.atlas = new Atlas(founding);
        atlas.apply(MapFile.load(self.disk()));
        this.courier = new Courier(self.loop(), self.network(), self.random(), atlas, this::heartbeat);
        this.petitions = new Petitions(self.loop(), self.random(), atlas, courier);
        this.inquiry = new Inquiry(self.loop(), atlas, courier, stores);
    }

    /** Opens the node's replicas. The function is called each time that one of them, the directory's aside, becomes the leader. */
    public void start(BiFunction<GroupId, Store, Store.Leader> onLeading) {
        this.onLeading = onLeading;
        follow(atlas.seats(), atlas.berths());
        self.network().listen(Network.Topic.DIRECTORY, this::receive);
        courier.start();
        inquiry.start(self.node());
    }

    /** This node's map, which changes in place. */
    public Atlas atlas() {
        return atlas;
    }

    /** Calls back once, within some seconds. */
    public void submit(Command.Builder command, Consumer<Outcome> callback) {
        // The directory may be silent because it can't do without that very node, so this node's map is asked first.
        Optional<String> refusal =
                command.hasDeclareGone() ? refusalOfGone(command.getDeclareGone()) : Optional.empty();
        refusal.ifPresentOrElse(
                reason -> callback.accept(new Refused(reason)), () -> petitions.submit(command, callback));
    }

    private Optional<String> refusalOfGone(int node) {
        Command command = Command.newBuilder().setDeclareGone(node).build();
        return Commands.judge(atlas, command) instanceof Commands.Refused(String reason)
                ? Optional.of(reason)
                : Optional.empty();
    }

    private void adopt(News news) {
        long before = atlas.version();
        if (!atlas.apply(news)) {
            return;
        }
        List<Berth> changed = news.getBerthsList().stream()
                .filter(berth -> berth.getVersion() > before)
                .toList();
        // A replica may be deleted only once the map that says where it went will outlast a crash.
        if (news.getSeatsCount() > 0 || changed.stream().anyMatch(this::concernsThisNode)) {
            MapFile.save(self.disk(), atlas.since(0));
        }
        follow(news.getSeatsList(), changed);
    }

    private boolean concernsThisNode(Berth berth) {
        GroupId group = Berths.idOf(berth);
        return group.equals(GROUP)
                || Berths.assignmentOf(berth).names(self.node())
                || stores.status().stream().anyMatch(replica -> replica.id().equals(group));
    }

    private void follow(Collection<Seat> seats, Collection<Berth> berths) {
        for (Seat seat : seats) {
            if (seat.getState() == Seat.State.GONE) {
                if (seat.getNode() == self.node()) {
                    throw new IllegalStateException("Node " + self.node() + " has been declared gone."
                            + " Empty its data folder, and start it with --join as a new node");
                }
                stores.declareGone(seat.getNode());
            }
        }
        for (Berth berth : berths) {
            GroupId group = Berths.idOf(berth);
            stores.place(
                    group,
                    Berths.assignmentOf(berth),
                    store -> group.equals(GROUP) ? lead(store) : onLeading.apply(group, store));
        }
    }

    private Store.Leader lead(Store store) {
        Keeper.Audience audience = new Keeper.Audience() {
            @Override
            public void adopt(News news) {
                Directory.this.adopt(news);
            }

            @Override
            public void brief(int node, long since) {
                Directory.this.brief(node, since);
            }
        };
        keeper = new Keeper(atlas.founding(), store, self.loop(), audience, self.repairAfter());
        return keeper;
    }

    private Heartbeat heartbeat() {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setProfile(self.profile())
                .setShortOfDisk(self.shortOfDisk().getAsBoolean());
        for (Stores.ReplicaStatus replica : stores.status()) {
            if (Memberships.isLater(replica.members(), atlas.berth(replica.id()).getRecorded())) {
                heartbeat
                        .addReportsBuilder()
                        .setService(replica.id().name())
                        .setShard(replica.id().shard())
                        .setCommitted(replica.members());
            }
        }
        return heartbeat.build();
    }

    private void receive(int from, ByteString bytes) throws InvalidProtocolBufferException {
        DirectoryMessage message = DirectoryMessage.parseFrom(bytes);
        if (message.getFormat() != Courier.FORMAT) {
            throw new InvalidProtocolBufferException("Node %d speaks directory version %d, but this node only %d"
                    .formatted(from, message.getFormat(), Courier.FORMAT));
        }
        long version = message.getVersion();
        Keeper leading = leading();
        switch (message.getKindCase()) {
            case HEARTBEAT -> {
                if (leading != null) {
                    leading.hear(from, version, message.getHeartbeat());
                }
                brief(from, version);
                if (version > atlas.version()) {
                    courier.beat(from);
                }
            }
            case BRIEFING -> {
                adopt(message.getBriefing().getNews());
                courier.briefed(from, version, message.getBriefing());
                inquiry.briefed(from);
            }
            case COMMAND -> {
                if (leading == null) {
                    brief(from, version);
                } else {
                    leading.execute(
                            message.getCommand(),
                            refusal -> courier.send(
                                    from,
                                    DirectoryMessage.newBuilder()
                                            .setVerdict(Verdict.newBuilder()
                                                    .setId(message.getCommand().getId())
                                                    .setRefusal(refusal)
                                                    .setNews(atlas.since(version)))));
                }
            }
            case VERDICT -> {
                adopt(message.getVerdict().getNews());
                petitions.take(message.getVerdict());
            }
            case GONE -> {
                // It takes effect before the leader has judged it, so it is judged here too.
                if (refusalOfGone(message.getGone()).isEmpty()) {
                    stores.presumeGone(message.getGone());
                }
            }
            case KIND_NOT_SET -> {}
        }
    }

    private @Nullable Keeper leading() {
        return keeper != null && keeper.isCurrent() ? keeper : null;
    }

    /** Only the directory's replicas name a leader, so that an old rumour can't go round for ever. */
    private void brief(int node, long since) {
        Briefing.Builder briefing = Briefing.newBuilder().setNews(atlas.since(since));
        Stores.Leadership leadership = stores.leadership(GROUP);
        if (leadership != null) {
            briefing.setLeader(leadership.node());
        }
        courier.send(node, DirectoryMessage.newBuilder().setBriefing(briefing));
    }
}
