package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import larkspur.platform.Network.Topic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class PeerNetworkTest {
    private static final Instant NOON = Instant.parse("2026-01-01T12:00:00Z");

    private final Logger logger = (Logger) LoggerFactory.getLogger("larkspur.transport");
    private final List<String> log = new CopyOnWriteArrayList<>();
    private final List<String> heard = new CopyOnWriteArrayList<>();
    private List<InetSocketAddress> addresses;

    @AutoClose
    private final NettyLoop loop = new NettyLoop("near");

    @AutoClose
    private final NettyLoop farLoop = new NettyLoop("far");

    @BeforeEach
    void pickPortsAndWatchTheLog() throws IOException {
        try (ServerSocket first = Rig.listen();
                ServerSocket second = Rig.listen()) {
            addresses = List.of(address(first), address(second));
        }
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                log.add(event.getFormattedMessage());
            }
        };
        appender.start();
        logger.addAppender(appender);
    }

    @AfterEach
    void stopWatching() {
        logger.detachAndStopAllAppenders();
    }

    @Test
    void losesNothingWhenBothDialAtOnce() {
        PeerNetwork zero = start(0);
        PeerNetwork one = start(1);
        for (int n = 0; n < 500; n++) {
            send(zero, 1, "" + n);
            send(one, 0, "" + n);
        }
        send(zero, 0, "me");
        await().atMost(Rig.PATIENCE).until(() -> heard.size() == 1001);
        assertThat(heard).doesNotHaveDuplicates().contains("0>1 499", "1>0 499", "0>0 me");
    }

    @Test
    void carriesTheLargestMessage() {
        BytesValue large = BytesValue.of(ByteString.copyFrom(new byte[Frame.MAX_PAYLOAD_BYTES - 5]));
        CompletableFuture<Integer> size = new CompletableFuture<>();
        PeerNetwork one = start(1);
        farLoop.execute(() -> one.listen(Topic.REPLICATION, (_, message) -> size.complete(message.size())));
        PeerNetwork zero = start(0);
        loop.execute(() -> zero.send(1, Topic.REPLICATION, large));
        assertThat(size).succeedsWithin(Rig.PATIENCE).isEqualTo(Frame.MAX_PAYLOAD_BYTES);
    }

    @Test
    void aHeartbeatPassesTheForwardedRequestsThatWereReadBeforeIt() {
        PeerNetwork one = start(1);
        PeerNetwork zero = start(0);
        sendUntilHeard(zero, "connected");
        List<String> order = new CopyOnWriteArrayList<>();
        AtomicLong longestBehindNanos = new AtomicLong();
        farLoop.call(() -> {
            one.listen(Topic.REPLICATION, (_, _) -> order.add("heartbeat"));
            one.listen(Topic.SAGA, (_, message) -> {
                order.add(StringValue.parseFrom(message).getValue());
                longestBehindNanos.accumulateAndGet(one.forwarded.waitNanos(), Math::max);
                for (long end = System.nanoTime() + 1_000_000; System.nanoTime() < end; ) {
                    Thread.onSpinWait();
                }
            });
            return one;
        });
        List<String> requests =
                IntStream.range(0, 100).mapToObj(String::valueOf).toList();

        loop.execute(() -> {
            requests.forEach(request -> zero.send(1, Topic.SAGA, StringValue.of(request)));
            zero.send(1, Topic.REPLICATION, StringValue.of("heartbeat"));
        });

        await().atMost(Rig.PATIENCE).until(() -> order.contains("heartbeat") && order.contains("99"));
        assertThat(order).containsSubsequence(requests).containsSubsequence("heartbeat", "50");
        assertThat(longestBehindNanos).hasValueGreaterThan(50_000_000);
    }

    @Test
    void aHeartbeatPassesTheForwardedRequestsThatAreStillUnsentAndIsNotDroppedForThem() {
        PeerNetwork one = start(1);
        PeerNetwork zero = start(0);
        sendUntilHeard(zero, "connected");
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        farLoop.call(() -> {
            List.of(Topic.SAGA, Topic.REPLICATION)
                    .forEach(topic -> one.listen(topic, (_, message) -> sizes.add(message.size() >> 20)));
            return one;
        });
        BytesValue large = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));

        loop.execute(() -> {
            IntStream.range(0, 40).forEach(_ -> zero.send(1, Topic.SAGA, large));
            zero.send(1, Topic.REPLICATION, StringValue.of("heartbeat"));
        });

        await().atMost(Rig.PATIENCE)
                .until(() -> sizes.stream().filter(size -> size == 1).count() == 32);
        assertThat(sizes.indexOf(0)).isBetween(0, 1);
    }

    @Test
    void reachesARestartedPeer() {
        PeerNetwork zero = start(0);
        PeerNetwork one = start(1);
        sendUntilHeard(zero, "before");
        one.close();
        await().atMost(Rig.PATIENCE).until(() -> {
            send(zero, 1, "lost");
            return log.stream().anyMatch(line -> line.startsWith("Can't reach node 1"));
        });
        start(1);
        sendUntilHeard(zero, "after");
    }

    @Test
    void tellsOfAPeerThatHasEndedWithoutBeingAskedToSend() {
        List<Integer> unreachable = new CopyOnWriteArrayList<>();
        PeerNetwork one = start(1);
        PeerNetwork zero = start(0);
        loop.execute(() -> zero.onUnreachable(unreachable::add));
        sendUntilHeard(zero, "before");
        assertThat(unreachable).isEmpty();
        one.close();
        await().atMost(Rig.PATIENCE).until(() -> unreachable.contains(1));
    }

    @Test
    void aLinkThatDropsIsReplacedWithoutAnAlarm() {
        List<Integer> unreachable = new CopyOnWriteArrayList<>();
        PeerNetwork one = start(1);
        PeerNetwork zero = start(0);
        loop.execute(() -> zero.onUnreachable(unreachable::add));
        farLoop.execute(() -> one.onUnreachable(unreachable::add));
        sendUntilHeard(zero, "before");
        farLoop.execute(one::closeLinks);
        awaitLog("Lost the connection to node 1");
        sendUntilHeard(zero, "after");
        assertThat(unreachable).isEmpty();
    }

    @Test
    void idleLinksCloseWithoutAnAlarmAndTheNextMessageOpensOne() {
        List<Integer> unreachable = new CopyOnWriteArrayList<>();
        PeerNetwork one = start(1);
        PeerNetwork zero = start(0);
        loop.execute(() -> {
            zero.onUnreachable(unreachable::add);
            zero.mostIdleBeats = 2;
        });
        farLoop.execute(() -> one.onUnreachable(unreachable::add));
        for (String round : List.of("first", "second", "third")) {
            send(zero, 1, round);
            send(one, 0, round);
            await().atMost(Rig.PATIENCE).until(() -> heard.containsAll(List.of("0>1 " + round, "1>0 " + round)));
            await().atMost(Rig.PATIENCE).until(() -> loop.call(zero::countLinks) + farLoop.call(one::countLinks) == 0);
        }
        assertThat(unreachable).isEmpty();
        assertThat(log).noneMatch(line -> line.startsWith("Lost"));
    }

    @Test
    void boundsItsQueueForAFrozenPeerAndReplacesTheConnection() {
        PeerNetwork zero = start(0);
        PeerNetwork one = start(1);
        sendUntilHeard(zero, "before");
        AtomicInteger arrived = new AtomicInteger();
        Semaphore thaw = new Semaphore(0);
        farLoop.execute(() -> {
            one.listen(Topic.REPLICATION, (_, _) -> arrived.incrementAndGet());
            thaw.acquireUninterruptibly();
        });
        BytesValue megabyte = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));
        loop.execute(() -> IntStream.range(0, 200).forEach(_ -> zero.send(1, Topic.REPLICATION, megabyte)));
        try {
            awaitLog("Dropping messages to node 1");
            awaitLog("Lost the connection to node 1");
        } finally {
            thaw.release();
        }
        sendUntilHeard(zero, "after");
        assertThat(arrived).hasValueLessThan(33);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsTheEarlierOfTwoProcessesToStopWhicheverConnectedFirst(boolean earlierFirst) {
        start(1);
        List<String> toldEarlier = new CopyOnWriteArrayList<>();
        List<String> toldLater = new CopyOnWriteArrayList<>();
        PeerNetwork earlier = startAsZero(loop, NOON, toldEarlier);
        PeerNetwork later = startAsZero(loop, NOON.plusSeconds(1), toldLater);
        sendUntilHeard(earlierFirst ? earlier : later, "first");
        await().atMost(Rig.PATIENCE).until(() -> {
            send(later, 1, "later");
            send(earlier, 1, "earlier");
            return !toldEarlier.isEmpty();
        });
        assertThat(toldEarlier.getFirst())
                .isEqualTo("Node 1 hears another process as node 0, on 127.0.0.1, which started at"
                        + " 2026-01-01T12:00:01Z and so later than this one");
        sendUntilHeard(later, "last");
        assertThat(toldLater).isEmpty();
        assertThat(List.copyOf(heard).stream().dropWhile(line -> !line.equals("0>1 last")))
                .doesNotContain("0>1 earlier");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsTheLaterOfTwoProcessesToStopIfItsNumberHasGoneToAnotherNode(boolean leftOutFirst) {
        PeerNetwork witness = start(1);
        List<String> told = new CopyOnWriteArrayList<>();
        PeerNetwork sound = startAsZero(loop, NOON, told);
        PeerNetwork leftOut = startAsZero(loop, NOON.plusSeconds(1), told);
        loop.call(() -> {
            witness.knowSeats(_ -> OptionalLong.of(2));
            sound.knowSeats(_ -> OptionalLong.of(2));
            leftOut.knowSeats(_ -> OptionalLong.of(1));
            return witness;
        });
        sendUntilHeard(leftOutFirst ? leftOut : sound, "first");
        await().atMost(Rig.PATIENCE).until(() -> {
            send(sound, 1, "sound");
            send(leftOut, 1, "left out");
            return !told.isEmpty();
        });
        sendUntilHeard(sound, "last");
        assertThat(told).allSatisfy(notice -> assertThat(notice).contains("A restore has left this node out"));
    }

    @Test
    void aListedNodeThatHasMovedIsDialledWhereItIs() {
        start(1);
        PeerNetwork zero = startAsZero(loop, NOON, new CopyOnWriteArrayList<>());
        loop.call(() -> {
            zero.relist(List.of(addresses.get(0), addresses.get(0)));
            zero.locateMoved(node -> node == 1 ? addresses.get(1) : null);
            return zero;
        });
        sendUntilHeard(zero, "found");
    }

    @Test
    void aLoneProcessWhoseClockIsBehindTakesThePlaceOfOneThatFellSilent() {
        start(1);
        List<String> told = new CopyOnWriteArrayList<>();
        Semaphore thaw = new Semaphore(0);
        try (NettyLoop silent = new NettyLoop("silent")) {
            sendUntilHeard(startAsZero(silent, NOON, told), "before");
            silent.execute(thaw::acquireUninterruptibly);
            try {
                sendUntilHeard(startAsZero(loop, NOON.minusSeconds(3600), told), "after");
                assertThat(told).isEmpty();
            } finally {
                thaw.release();
            }
        }
    }

    @Test
    void refusesAnotherSecret() {
        start(1);
        send(start(0, "three nodes", "a guess"), 1, "let me in");
        awaitLog("Refused node 0: it has another cluster secret");
        awaitLog("The handshake with node 1 broke off");
        assertThat(heard).isEmpty();
    }

    @Test
    void refusesAnotherClusterByName() {
        start(1);
        send(start(0, "five\nnodes", "secret"), 1, "let me in");
        awaitLog("its cluster fingerprint is \"five?nodes\", and this node's \"three nodes\"");
        assertThat(heard).isEmpty();
    }

    @Test
    void refusesFramesThatItCannotTrust() throws IOException {
        start(1);
        byte[] frame = Frame.encode(Topic.SAGA.number, StringValue.of("hi"));
        assertRefused(frame, "it skipped the handshake");
        frame[frame.length - 1]++;
        assertRefused(frame, "wrong checksum");
        frame[3] = 1;
        assertRefused(frame, "a frame of over 65536 bytes");
        frame[1] = 5;
        assertRefused(frame, "it runs a later release (protocol version 5, and this node version 4)");
        assertThat(heard).isEmpty();
    }

    @Test
    void refusesANodeOfTheEarlierReleaseByNameAndShowsItAVersionThatItRefusesToo() throws IOException {
        try (ServerSocket earlier = Rig.listen()) {
            addresses = List.of(addresses.getFirst(), address(earlier));
            PeerNetwork zero = start(0);
            send(zero, 1, "an entry that it could not apply");
            try (Socket socket = earlier.accept()) {
                assertThat(socket.getInputStream().readNBytes(2)).containsExactly('L', 4);
                byte[] hello =
                        Frame.encode(Frame.HELLO, new Credentials(1, NOON, "three nodes", null, "secret").newHello());
                hello[1] = 3;
                socket.getOutputStream().write(hello);
                awaitLog("Refused node 1: it runs an earlier release (protocol version 3, and this node version 4)."
                        + " The two can't work together: stop all nodes, and upgrade them together");
                assertThat(loop.call(zero::versionMismatch).orElseThrow())
                        .startsWith("Node 0 refuses node 1: it runs an earlier");
            }
        }
    }

    @Test
    void refusesAPeerInAClusterVersionThatItDoesNotSpeakAndReportsThat() {
        PeerNetwork zero = start(0);
        PeerNetwork one = start(1);
        farLoop.call(() -> {
            one.knowClusterVersion(() -> 99);
            return one;
        });

        send(zero, 1, "an old message");

        await().atMost(Rig.PATIENCE)
                .until(() -> loop.call(zero::versionMismatch).orElse("").endsWith("is at version 99."));
        assertThat(heard).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "shop, not yet sure"})
    void theAddressOfANodeThatHasLeftIsUsedOnlyIfThisClustersNodeAnswersThere(String othersCluster) {
        PeerNetwork zero = start(0);
        PeerNetwork one = start(1);
        List<Integer> unreachable = new CopyOnWriteArrayList<>();
        loop.call(() -> {
            zero.belongTo(new Lenient("shop"));
            zero.knowLeavers(node -> node == 1);
            zero.onUnreachable(unreachable::add);
            return zero;
        });
        farLoop.call(() -> {
            one.belongTo(new Lenient(othersCluster));
            return one;
        });
        send(zero, 1, "map");
        await().atMost(Rig.PATIENCE).until(() -> !unreachable.isEmpty() || !heard.isEmpty());
        assertThat(heard).isEmpty();

        farLoop.execute(() -> one.belongTo(new Lenient("shop")));
        sendUntilHeard(zero, "map");
    }

    private record Lenient(String text) implements Terms {
        @Override
        public Optional<String> objectionTo(String other) {
            return Optional.empty();
        }
    }

    @Test
    void keepsItsWireFormat() {
        assertThat(HexFormat.of().formatHex(Frame.encode(Topic.SAGA.number, StringValue.of("hi"))))
                .isEqualTo("4c040200000004" + "37e01517" + "0a026869");
    }

    private void assertRefused(byte[] bytes, String why) throws IOException {
        try (Socket socket = Rig.connect(addresses.get(1).getPort())) {
            socket.getOutputStream().write(bytes);
            awaitLog(why);
        }
    }

    private void awaitLog(String text) {
        await().atMost(Rig.PATIENCE).untilAsserted(() -> assertThat(log).anyMatch(line -> line.contains(text)));
    }

    private void sendUntilHeard(PeerNetwork zero, String text) {
        await().atMost(Rig.PATIENCE).until(() -> {
            send(zero, 1, text);
            return heard.contains("0>1 " + text);
        });
    }

    private PeerNetwork start(int node) {
        return start(node, "three nodes", "secret");
    }

    private PeerNetwork start(int node, String fingerprint, String secret) {
        NettyLoop own = node == 0 ? loop : farLoop;
        return own.call(() -> {
            PeerNetwork network = new PeerNetwork(own, node, addresses.get(node), addresses, fingerprint, secret, null);
            network.listen(
                    Topic.SAGA,
                    (from, message) -> heard.add(from + ">" + node + " "
                            + StringValue.parseFrom(message).getValue()));
            return network;
        });
    }

    /** On a port of its own, which node 1 doesn't know. */
    private PeerNetwork startAsZero(NettyLoop own, Instant started, List<String> told) {
        return own.call(() -> {
            PeerNetwork network = new PeerNetwork(
                    own,
                    0,
                    InetSocketAddress.createUnresolved("127.0.0.1", 0),
                    addresses,
                    new Credentials(0, started, "three nodes", null, "secret"),
                    null);
            network.onDuplicate(told::add);
            return network;
        });
    }

    private static void send(PeerNetwork from, int to, String text) {
        from.loop.execute(() -> from.send(to, Topic.SAGA, StringValue.of(text)));
    }

    private static InetSocketAddress address(ServerSocket socket) {
        return InetSocketAddress.createUnresolved("127.0.0.1", socket.getLocalPort());
    }
}
