package larkspur.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreProbe;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.PlaceTrial;
import larkspur.engine.transactions.NodeContext;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Network.Topic;
import larkspur.platform.Seal;

/** Has nodes try a place for the backup out. Each has its own mounts, rights and routes, and any of them may come to lead a shard. */
final class PlaceTrials {
    private static final Duration PERIOD = Duration.ofMillis(200);

    /** A node that runs says at once that it is trying. One that is silent this long tries the place when it learns of it. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(2);

    private static final Optional<String> UNOPENED = Optional.of("it can't be opened");

    private final NodeContext world;
    private final Backup.Setup setup;
    private final ClusterSecret secret;
    private final Map<Long, Inquiry> inquiries = new HashMap<>();

    /** By their ids, what this node has to say so far to other nodes' recent questions. */
    private final Map<Long, PlaceTrial> answers = new HashMap<>();

    PlaceTrials(NodeContext world, Backup.Setup setup, ClusterSecret secret) {
        this.world = world;
        this.setup = setup;
        this.secret = secret;
        world.network().listen(Topic.BACKUP, (from, bytes) -> receive(from, PlaceTrial.parseFrom(bytes)));
    }

    /**
     * Tries the place that is in use, on its own worker. That one reports a hang, and this does not call back meanwhile, since each further
     * trial would hang too and keep its thread.
     */
    void tryInUse(StoreWorker worker, StoreAddress address, Consumer<Optional<String>> then) {
        worker.run(
                () -> objectionTo(() -> StoreProbe.checkForBackup(setup.open().apply(address), world.node())),
                outcome -> then.accept(outcome.orElse(UNOPENED)));
    }

    /** Calls back once, with why this node can't go over to the place, if it can't. */
    private void tryHere(StoreAddress address, Consumer<Optional<String>> then) {
        long nonce = world.random().nextLong();
        StoreWorker trial = new StoreWorker(world.loop(), setup.segments().fresh(), "The backup's place can't be used");
        Consumer<Optional<String>> once = StoreProbe.timed(world.loop(), then);
        trial.run(
                () -> objectionTo(() -> {
                    StoreProbe.requireOutsideDataFolders(address);
                    StoreProbe.checkForBackup(setup.open().apply(address), nonce);
                }),
                outcome -> once.accept(outcome.orElse(UNOPENED)));
    }

    /** The same for this node and then those of the others that are running. */
    void tryEverywhere(StoreAddress address, Collection<Integer> others, Consumer<Optional<String>> then) {
        tryHere(address, objection -> {
            if (objection.isPresent()) {
                then.accept(objection);
            } else {
                new Inquiry(address, others, then).ask();
            }
        });
    }

    private static Optional<String> objectionTo(StoreWorker.Task trial) {
        try {
            trial.run();
            return Optional.empty();
        } catch (FileSystemException e) {
            // Its message may be a bare path.
            return Optional.of("the node can't write there: " + e);
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private void receive(int from, PlaceTrial message) throws InvalidProtocolBufferException {
        long id = message.getId();
        if (!message.hasSealedPlace()) {
            Optional.ofNullable(inquiries.get(id)).ifPresent(inquiry -> inquiry.hear(from, message));
            return;
        }
        if (!answers.containsKey(id)) {
            PlaceTrial.Place place = PlaceTrial.Place.parseFrom(
                    seal().open(message.getSealedPlace().toByteArray())
                            .orElseThrow(() -> new InvalidProtocolBufferException("a place under another secret")));
            answers.put(id, PlaceTrial.newBuilder().setId(id).build());
            StoreAddress address = Places.addressOf(place);
            tryHere(address, objection -> {
                answers.put(
                        id,
                        PlaceTrial.newBuilder()
                                .setId(id)
                                .setObjection(objection.orElse(""))
                                .build());
                world.loop().schedule(StoreProbe.LONGEST_TRIAL, () -> answers.remove(id));
            });
        }
        world.network().send(from, Topic.BACKUP, Objects.requireNonNull(answers.get(id)));
    }

    /** The links between nodes may be plain, and a bucket's keys are secrets. */
    private Seal seal() {
        return Seal.ofSetting(secret.current(), "place on trial");
    }

    /** One question to the other nodes. It is repeated, since messages may be lost. */
    private final class Inquiry {
        private final PlaceTrial question;
        private final Consumer<Optional<String>> then;

        /** The nodes that have yet to pass, with when each was last heard. */
        private final Map<Integer, Long> awaited = new TreeMap<>();

        private Optional<String> objection = Optional.empty();

        Inquiry(StoreAddress address, Collection<Integer> nodes, Consumer<Optional<String>> then) {
            PlaceTrial.Place place = Places.of(address);
            this.question = PlaceTrial.newBuilder()
                    .setId(world.random().nextLong())
                    .setSealedPlace(ByteString.copyFrom(seal().closeRepeatably(place.toByteArray())))
                    .build();
            this.then = then;
            nodes.forEach(node -> awaited.put(node, world.loop().nanoTime()));
        }

        void ask() {
            awaited.values().removeIf(heard -> world.loop().nanoTime() - heard >= LONGEST_SILENCE.toNanos());
            if (awaited.isEmpty() || objection.isPresent()) {
                inquiries.remove(question.getId());
                then.accept(objection);
                return;
            }
            inquiries.put(question.getId(), this);
            awaited.keySet().forEach(node -> world.network().send(node, Topic.BACKUP, question));
            world.loop().schedule(PERIOD, this::ask);
        }

        void hear(int node, PlaceTrial answer) {
            if (!answer.hasObjection()) {
                awaited.replace(node, world.loop().nanoTime());
            } else if (answer.getObjection().isEmpty()) {
                awaited.remove(node);
            } else {
                objection = Optional.of("node %d can't use it: %s".formatted(node, answer.getObjection()));
            }
        }
    }
}
