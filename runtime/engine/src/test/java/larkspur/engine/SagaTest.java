package larkspur.engine;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.routing.Asker;
import larkspur.engine.routing.Placement;
import larkspur.engine.routing.Requests;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.SagaMessage;
import larkspur.platform.Releases;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.spi.UnreadableException;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedNetwork.Conditions;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.testkit.Tap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** The runtime on real Raft groups. The source and the sink have nodes of their own, and the client's node has no store. */
@Isolated // Some tests read the log, which all share.
class SagaTest {
    private static final List<Integer> SOURCE_NODES = List.of(0, 1, 2);
    private static final List<Integer> SINK_NODES = List.of(3, 4, 5);
    private static final int CLIENT = 6;
    private static final Placement APART = new Groups(false);
    private static final Placement TOGETHER = new Groups(true);

    private record Groups(boolean shared) implements Placement {
        @Override
        public int shards() {
            return 1;
        }

        @Override
        public GroupId groupOf(StoreId store) {
            return shared ? new GroupId("source", 0) : new GroupId(store.service(), store.shard());
        }

        @Override
        public List<Integer> nodesOf(GroupId group) {
            return group.name().equals("source") ? SOURCE_NODES : SINK_NODES;
        }

        @Override
        public List<Integer> nodesSharingShardsWith(int node) {
            List<Integer> all = shared
                    ? SOURCE_NODES
                    : Stream.concat(SOURCE_NODES.stream(), SINK_NODES.stream())
                            .distinct()
                            .toList();
            return all.contains(node) ? all : List.of();
        }
    }

    private final Counters source = new Counters(true);
    private final Counters sink = new Counters(false);
    private final Map<Counters, Requests<StringValue, UInt64Value>> client = new HashMap<>();
    private final List<Long> acknowledged = new ArrayList<>();
    private Placement placement = APART;
    private Requests<StringValue, UInt64Value> atFirstSource;
    private Simulation simulation;
    private SimulatedCluster cluster;
    private Function<SimulatedProcess, Tap.Filter> uplink = _ -> (_, _, message) -> message;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyEventIsTakenOnceAndInOrderWhateverFails(long seed) {
        emitThroughFaults(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyEventIsTakenOnceAndInOrderWhenTheServicesShareAGroup(long seed) {
        placement = TOGETHER;
        emitThroughFaults(seed);
    }

    @Test
    void aNeighbourTakesAnEventInTheEntryThatMadeIt() {
        placement = TOGETHER;
        start(1);
        List<Long> handled = new ArrayList<>();
        sink.bug = handled::add;
        emitFor(1);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.kill(1);
        cluster.kill(2);
        emitFor(2);
        assertThat(handled).containsExactly(1L, 2L, 3L);
        assertThat(acknowledged).containsExactly(1L);

        // Its entries may commit after all, or not, but each as a whole.
        cluster.losePower(0);
        SOURCE_NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(ask(sink, "taken")).isEqualTo(ask(source, "emitted"));
        assertThat(ask(source, "outbox rows")).isZero();
    }

    private void emitThroughFaults(long seed) {
        start(seed);
        RandomGenerator random = simulation.newRandom();
        simulation.network().set(Conditions.ROUGH);
        for (int round = 0; round < 8; round++) {
            int victim = random.nextInt(placement.equals(APART) ? CLIENT : SOURCE_NODES.size());
            emitFor(100);
            switch (random.nextInt(3)) {
                case 0 -> cluster.losePower(victim);
                case 1 -> cluster.process(victim).pause();
                default -> simulation.network().isolate(victim);
            }
            emitFor(250);
            simulation.network().heal();
            if (cluster.process(victim).isAlive()) {
                cluster.process(victim).resume();
            } else {
                cluster.start(victim);
            }
        }
        simulation.network().set(Conditions.CALM);
        simulation.runFor(Duration.ofSeconds(20));

        long emitted = ask(source, "emitted");
        assertThat(acknowledged).hasSizeGreaterThan(500).doesNotHaveDuplicates().allMatch(number -> number <= emitted);
        assertThat(ask(sink, "taken")).isEqualTo(emitted);
        assertThat(ask(sink, "out of order")).isZero();
        assertThat(ask(source, "outbox rows")).isZero();
    }

    @Test
    void aSlowLinkThatStallsIsNotFilledWithRepeats() {
        start(1);
        long nanosPerByte = 5000;
        long[] freeAt = {simulation.loop().nanoTime() + Duration.ofSeconds(12).toNanos()};
        uplink = process -> (to, topic, message) -> {
            if (!(message instanceof SagaMessage sent && sent.hasDelivery() && SOURCE_NODES.contains(process.node()))) {
                return message;
            }
            long now = simulation.loop().nanoTime();
            freeAt[0] = Math.max(now, freeAt[0]) + nanosPerByte * message.getSerializedSize();
            simulation
                    .loop()
                    .schedule(
                            Duration.ofNanos(freeAt[0] - now),
                            () -> process.network().send(to, topic, message));
            return null;
        };
        emitFor(1000);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(ask(sink, "taken")).isEqualTo(1000);
        assertThat(freeAt[0]).isLessThan(simulation.loop().nanoTime());
    }

    @Test
    void anOutboxKeepsWhatItsSubscriberHasNotCommittedAndRepeatsOnlyAWindow() {
        start(1);
        SINK_NODES.forEach(cluster::kill);
        emitFor(2000);
        cluster.losePower(0);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(ask(source, "outbox rows")).isGreaterThan(1000);

        List<Long> handled = new ArrayList<>();
        sink.bug = handled::add;
        SINK_NODES.forEach(cluster::start);
        simulation.runUntil(() -> handled.size() > 500, Duration.ofSeconds(20));
        cluster.losePower(3);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(ask(sink, "taken")).isEqualTo(2000);
        assertThat(handled.size() - 2000).isBetween(1, (512 << 10) / Counters.PAYLOAD_BYTES + 1);
        assertThat(ask(source, "outbox rows")).isZero();
    }

    @Test
    void poisonIsParkedAloneWithoutItsWritesAndCanBeReplayed() {
        start(1);
        List<Long> tries = new ArrayList<>();
        sink.bug = number -> {
            if (number == 7 || number == 9) {
                tries.add(number);
                throw number == 7 ? new IllegalStateException("a bug") : new UnreadableException("garbled");
            }
        };
        emitFor(20);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(ask(sink, "taken")).isEqualTo(18);
        assertThat(ask(sink, "parked")).isOne();
        cluster.losePower(3);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(ask(sink, "parked")).isEqualTo(2);
        assertThat(tries).containsExactly(7L, 9L, 7L, 7L);
        assertThat(ask(sink, "sum")).isEqualTo(210 - 7 - 9);

        sink.bug = _ -> {};
        ask(sink, "replay");
        ask(sink, "replay");
        assertThat(ask(sink, "sum")).isEqualTo(210);
    }

    @Test
    void poisonThatCannotBeReportedIsNotParkedInSilence() {
        start(1);
        sink.reportingBug = () -> {
            throw new IllegalStateException("a bug in code that both use");
        };
        sink.bug = _ -> sink.reportingBug.run();
        emitFor(1);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(ask(sink, "taken")).isZero();

        sink.reportingBug = () -> {};
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(ask(sink, "taken")).isOne();
        assertThat(ask(sink, "parked")).isZero();
    }

    @Test
    void poisonThatNoOperatorCouldReplayIsNotParked() {
        start(1);
        sink.bug = _ -> {
            throw new IllegalStateException("a bug");
        };
        ask(source, "tick");
        simulation.runFor(Duration.ofSeconds(20));

        sink.bug = _ -> {};
        simulation.runFor(Duration.ofSeconds(40));

        assertThat(ask(sink, "taken")).isOne();
        assertThat(ask(sink, "parked")).isZero();
    }

    @Test
    void aWaitingRequestFollowsTheLeaderAndWakesOnAChange() {
        start(1);
        List<Object> answers = new ArrayList<>();
        client.get(sink).ask(0, StringValue.of("taken"), Duration.ofSeconds(8), answers::add, answers::add);
        cluster.losePower(3);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(answers).isEmpty();
        emitFor(1);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(answers).containsExactly(UInt64Value.of(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWaitingRequestWakesThoughALinkDroppedItOrItsReply(boolean reply) {
        start(1);
        assertThat(ask(sink, "taken")).isZero();
        simulation.runFor(Duration.ofSeconds(1));
        List<Object> answers = new ArrayList<>();
        SINK_NODES.forEach(node -> simulation.network().cut(reply ? node : CLIENT, reply ? CLIENT : node));
        client.get(sink).ask(0, StringValue.of("ten taken"), Duration.ofSeconds(60), answers::add, answers::add);
        emitFor(10);
        simulation.runFor(Duration.ofMillis(400));
        simulation.network().heal();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(answers).containsExactly(UInt64Value.of(10));
    }

    @Test
    void aNodeThatIsAboutToStopDoesNotWaitLongForAShardWithoutALeader() {
        start(1);
        cluster.kill(3);
        cluster.kill(4);
        cluster.kill(5);
        // It answers, but waits for the third at its start gate.
        cluster.start(3);
        simulation.runFor(Duration.ofSeconds(5));
        List<Object> answers = new ArrayList<>();
        client.get(sink).ask(0, StringValue.of("taken"), Duration.ofSeconds(60), answers::add, answers::add);
        client.get(sink).stopWaiting();
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(answers).containsExactly(Requests.Failure.UNAVAILABLE);
    }

    @Test
    void aNodeThatIsAboutToStopAnswersItsWaitingRequests() {
        start(1);
        List<Object> answers = new ArrayList<>();
        client.get(sink).ask(0, StringValue.of("taken"), Duration.ofSeconds(60), answers::add, answers::add);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(answers).isEmpty();
        client.get(sink).stopWaiting();
        client.get(sink).ask(0, StringValue.of("taken"), Duration.ofSeconds(60), answers::add, answers::add);
        simulation.runFor(Duration.ofMillis(10));
        assertThat(answers).containsExactly(UInt64Value.of(0), UInt64Value.of(0));
    }

    /** A wait may end while its request is still in the leader's queue. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForwardedRequestWhoseWaitIsEndedIsAnsweredAtOnce(boolean beforeItBegins) {
        start(1);
        assertThat(ask(sink, "taken")).isZero();
        simulation.runFor(Duration.ofSeconds(1));
        List<Object> answers = new ArrayList<>();
        List<Runnable> ends = new ArrayList<>();
        if (beforeItBegins) {
            SINK_NODES.forEach(node -> cluster.process(node).setCostOfWork(Duration.ofNanos(1)));
            sink.onLook = () -> SINK_NODES.forEach(node -> cluster.process(node).spend(Duration.ofMillis(9)));
            IntStream.range(0, 4)
                    .forEach(
                            _ -> client.get(sink).ask(0, StringValue.of("ten taken"), Duration.ZERO, _ -> {}, _ -> {}));
        }
        client.get(sink).ask(0, StringValue.of("taken"), Duration.ofSeconds(60), new Asker<>() {
            @Override
            public void mayEndWait(Runnable task) {
                ends.add(task);
            }

            @Override
            public void answered(UInt64Value reply) {
                answers.add(reply);
            }

            @Override
            public void failed(Requests.Failure failure) {
                answers.add(failure);
            }
        });
        if (!beforeItBegins) {
            simulation.runFor(Duration.ofSeconds(4));
            assertThat(answers).isEmpty();
        }
        ends.forEach(Runnable::run);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(answers).containsExactly(UInt64Value.of(0));
    }

    @Test
    void aWaitingRequestSleepsThroughChangesThatDoNotMatterToIt() {
        start(1);
        assertThat(ask(sink, "taken")).isZero(); // Until the client knows the term, it asks twice.
        simulation.runFor(Duration.ofSeconds(1));
        List<Object> answers = new ArrayList<>();
        client.get(sink).ask(0, StringValue.of("ten taken"), Duration.ofSeconds(60), answers::add, answers::add);
        emitFor(10);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(answers).containsExactly(UInt64Value.of(10));
        assertThat(sink.looks).isEqualTo(2);
    }

    @Test
    void waitingRequestsAreBoundedAndCrowdOutNoOther() {
        start(1);
        List<Object> answers = new ArrayList<>();
        for (int i = 0; i < 200_000; i++) {
            atFirstSource.ask(0, StringValue.of("nothing"), Duration.ofSeconds(5), _ -> {}, answers::add);
        }
        assertThat(answers).hasSize(200_000 - Requests.MOST_WAITING).containsOnly(Requests.Failure.OVERLOADED);

        answers.clear();
        atFirstSource.ask(0, StringValue.of("emit"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofSeconds(1));
        client.get(source).ask(0, StringValue.of("nothing"), Duration.ofSeconds(1), answers::add, answers::add);
        simulation.runFor(Duration.ofSeconds(10));
        client.get(source).ask(0, StringValue.of("nothing"), Duration.ofSeconds(1), answers::add, answers::add);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(answers).containsExactly(UInt64Value.of(1), Requests.Failure.OVERLOADED, UInt64Value.of(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aServiceWhoseReplicasWereRestoredAloneClosesItsShardAndSaysWhy(boolean sender) {
        start(1);
        List<Long> handled = new ArrayList<>();
        sink.bug = handled::add;
        List<String> errors = errorsOf(GroupFence.class, () -> {
            emitThenRestore(sender ? SOURCE_NODES : SINK_NODES);
            emitFor(100);
        });
        assertThat(errors)
                .singleElement()
                .asString()
                .contains((sender ? "source" : "sink") + " has forgotten events", "every node must be restored");
        assertThatBothServicesAreClosed();

        cluster.losePower(0);
        cluster.losePower(3);
        simulation.runFor(Duration.ofSeconds(10));
        assertThatBothServicesAreClosed();
        assertThat(acknowledged).hasSize(25);
        assertThat(handled).hasSize(25);
    }

    @Test
    void aRestoredSenderIsFoundOutThoughItsNewBatchesHavePassedItsSubscribersMark() {
        start(1);
        List<Long> handled = new ArrayList<>();
        sink.bug = handled::add;
        uplink = _ -> (_, _, message) ->
                message instanceof SagaMessage sent && sent.hasStatement() && acknowledged.size() < 125
                        ? null
                        : message;
        emitThenRestore(SOURCE_NODES);
        emitFor(100);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(acknowledged).hasSize(125);
        assertThatBothServicesAreClosed();
        assertThat(handled).hasSize(25);
    }

    @Test
    void afterAPowerCutASenderWaitsForItsSubscribersWordAndThenGoesOn() {
        boolean[] silent = {true};
        emitAroundAPowerCutOfTheSender(_ -> silent[0]);

        silent[0] = false;
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(ask(sink, "taken")).isEqualTo(10);
    }

    @Test
    void aSenderThatLosesItsLeaderAsItHearsItsSubscribersWordStaysOpen() {
        boolean[] silent = {true};
        List<Integer> askers = new ArrayList<>();
        emitAroundAPowerCutOfTheSender(from -> {
            if (!silent[0] && SOURCE_NODES.contains(from) && askers.isEmpty()) {
                askers.add(from);
                SOURCE_NODES.forEach(follower -> simulation.network().cut(from, follower));
            }
            return silent[0];
        });

        silent[0] = false;
        simulation.runFor(Duration.ofSeconds(2));
        cluster.kill(askers.getFirst());
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(ask(sink, "taken")).isEqualTo(10);
        assertThat(ask(source, "row 0")).isZero();
    }

    /** Five events pass before the cut, and five wait after it, while the statements of the given nodes are lost. */
    private void emitAroundAPowerCutOfTheSender(IntPredicate losesStatementFrom) {
        start(1);
        emitFor(5);
        simulation.runFor(Duration.ofSeconds(1));
        uplink = process -> (_, _, message) ->
                message instanceof SagaMessage sent && sent.hasStatement() && losesStatementFrom.test(process.node())
                        ? null
                        : message;
        SOURCE_NODES.forEach(cluster::losePower);
        SOURCE_NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(10));
        emitFor(5);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(ask(sink, "taken")).isEqualTo(5);
    }

    private void assertThatBothServicesAreClosed() {
        List<Object> answers = new ArrayList<>();
        for (Counters service : List.of(source, sink)) {
            client.get(service).ask(0, StringValue.of("taken"), Duration.ZERO, answers::add, answers::add);
        }
        simulation.runFor(Duration.ofMillis(500));
        assertThat(answers).containsExactly(Requests.Failure.CLOSED, Requests.Failure.CLOSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void aTransactionThatWasDroppedKeepsOnlyItsLaterWrites(int rowsBefore) {
        start(1);
        ask(source, "drop " + rowsBefore);
        assertThat(ask(source, "row 0")).isOne();
        assertThat(ask(source, "row 1")).isZero();
        assertThat(ask(source, "kept")).isOne();
    }

    /** The sink takes 25 events, and then these nodes go back to when it had taken 5. */
    private void emitThenRestore(List<Integer> nodes) {
        emitFor(5);
        simulation.runFor(Duration.ofSeconds(1));
        Map<Integer, SimulatedDisk> backups = new HashMap<>();
        nodes.forEach(node -> backups.put(node, cluster.disk(node).backUp()));
        emitFor(20);
        simulation.runFor(Duration.ofSeconds(1));
        nodes.forEach(cluster::kill);
        nodes.forEach(node -> cluster.disk(node).restore(backups.get(node)));
        nodes.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(10));
    }

    private List<String> errorsOf(Class<?> origin, Runnable action) {
        Logger logger = (Logger) LoggerFactory.getLogger(origin);
        ListAppender<ILoggingEvent> log = new ListAppender<>();
        log.start();
        logger.addAppender(log);
        try {
            action.run();
            simulation.runFor(Duration.ofSeconds(5));
        } finally {
            logger.detachAppender(log);
        }
        return log.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
    }

    @Test
    void aLeaderThatIsCutOffGivesItsRequestsUpAsSoonAsAnotherMayLead() {
        start(1);
        simulation.network().isolate(0);
        List<Object> answers = new ArrayList<>();
        atFirstSource.ask(0, StringValue.of("emitted"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(answers).isEmpty();
        simulation.runFor(Duration.ofMillis(400));
        assertThat(answers).containsExactly(Requests.Failure.UNAVAILABLE);

        atFirstSource.ask(0, StringValue.of("emitted"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofMillis(50));
        assertThat(answers).hasSize(2);
        simulation.network().heal();
        simulation.runFor(Duration.ofSeconds(2));
        atFirstSource.ask(0, StringValue.of("emitted"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(answers.getLast()).isEqualTo(UInt64Value.of(0));
    }

    @Test
    void aNodeThatStallsAsItConnectsDoesNotTakeItselfForCutOff() {
        start(1);
        simulation.network().isolate(CLIENT);
        List<Object> answers = new ArrayList<>();
        client.get(source).ask(0, StringValue.of("emitted"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofMillis(50));
        cluster.process(CLIENT).pause();
        simulation.runFor(Duration.ofMillis(1500));
        simulation.network().heal();
        cluster.process(CLIENT).resume();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(answers).containsExactly(UInt64Value.of(0));
    }

    @Test
    void aNodeThatCannotReachTheLeaderSaysSoQuicklyAlthoughOthersAnswer() {
        start(1);
        assertThat(ask(source, "emitted")).isZero();
        simulation.network().cut(CLIENT, 0);
        List<Object> answers = new ArrayList<>();
        client.get(source).ask(0, StringValue.of("emitted"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofMillis(2400));
        assertThat(answers).containsExactly(Requests.Failure.UNAVAILABLE);

        client.get(source).ask(0, StringValue.of("emitted"), Duration.ZERO, answers::add, answers::add);
        simulation.runFor(Duration.ofMillis(50));
        assertThat(answers).hasSize(2);
        simulation.network().heal();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(ask(source, "emitted")).isZero();
    }

    @Test
    void doubtsAboutOtherShardsDoNotMakeALeaderLookSilent() {
        start(1);
        List<Object> answers = new ArrayList<>();
        client.get(source).ask(0, StringValue.of("nothing"), Duration.ofSeconds(5), answers::add, answers::add);
        // These shards have no leader, so each sweep doubts them, and some before it comes to shard 0.
        for (int shard = 1; shard <= 4; shard++) {
            client.get(source).ask(shard * 16, StringValue.of("emitted"), Duration.ofSeconds(5), _ -> {}, _ -> {});
        }
        simulation.runFor(Duration.ofSeconds(6));
        assertThat(answers).containsExactly(UInt64Value.of(0));
    }

    @Test
    void overloadTurnsAwayOnlyNewWork() {
        start(1);
        SOURCE_NODES.forEach(node -> cluster.process(node).setSaturated(true));
        simulation.runFor(Duration.ofSeconds(3));
        List<Object> answers = new ArrayList<>();
        client.get(source).ask(0, StringValue.of("emit"), Duration.ZERO, answers::add, answers::add);
        simulation.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(5));
        assertThat(ask(source, "emitted")).isZero();
        assertThat(answers).containsExactly(Requests.Failure.OVERLOADED);
    }

    @Test
    void aWriteThatTheNetworkRepeatsIsServedOnce() {
        start(1);
        simulation.network().set(new Conditions(Duration.ofMillis(1), Duration.ofMillis(20), 0, 1));
        emitFor(100);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(acknowledged).hasSize(100);
        assertThat(ask(source, "emitted")).isEqualTo(100);
    }

    @Test
    void aWriteThatOutlivesItsTermIsNotServedByTheNext() {
        start(1);
        emitFor(1);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.network().set(new Conditions(Duration.ofSeconds(5), Duration.ZERO, 0, 0));
        emitFor(1);
        simulation.network().set(Conditions.CALM);
        cluster.kill(0);
        cluster.start(0);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(ask(source, "emitted")).isOne();
    }

    private void start(long seed) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation, (process, stores) -> {
            NodeContext world = new NodeContext(
                            process.node(),
                            process.loop(),
                            process.ticker(),
                            new Tap(
                                    process.network(),
                                    (to, topic, message) ->
                                            uplink.apply(process).pass(to, topic, message)),
                            InstantSource.fixed(Instant.EPOCH),
                            simulation.newRandom())
                    .withClusterVersion(Releases.CURRENT::getNewestVersion);
            Saga saga = new Saga(world, stores, placement, List.of(Participant.of(source), Participant.of(sink)));
            for (Counters service : List.of(source, sink)) {
                GroupId group = new GroupId(service.name(), 0);
                if (placement.groupOf(new StoreId(service.name(), 0)).equals(group)
                        && placement.nodesOf(group).contains(process.node())) {
                    stores.place(
                            group, Assignment.founding(placement.nodesOf(group)), store -> saga.lead(group, store));
                }
                var requests = saga.requestsTo(service, 0);
                if (process.node() == CLIENT) {
                    client.put(service, requests);
                } else if (process.node() == 0 && service.equals(source)) {
                    atFirstSource = requests;
                }
            }
        });
        IntStream.rangeClosed(0, CLIENT).forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(5));
    }

    private void emitFor(int count) {
        for (int i = 0; i < count; i++) {
            client.get(source)
                    .ask(0, StringValue.of("emit"), Duration.ZERO, n -> acknowledged.add(n.getValue()), _ -> {});
            simulation.runFor(Duration.ofMillis(5));
            client.get(source).ask(0, StringValue.of("noise"), Duration.ZERO, _ -> {}, _ -> {});
            simulation.runFor(Duration.ofMillis(5));
        }
    }

    private long ask(Counters service, String word) {
        List<Object> answers = new ArrayList<>();
        client.get(service).ask(0, StringValue.of(word), Duration.ZERO, answers::add, answers::add);
        simulation.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(5));
        assertThat(answers.getFirst()).isInstanceOf(UInt64Value.class);
        return ((UInt64Value) answers.getFirst()).getValue();
    }
}
