package larkspur.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSinkTest {
    private static final String HTTP = "HTTP/1.1 400 Bad Request\r\n\r\n";
    private static final String TLS_ALERT = "\025\003\003\000\002\002\120";
    private static final FeedEvent EVENT = FeedEvent.newBuilder()
            .setOrder(OrderRef.of("ada", 7).key())
            .setPartitions(1)
            .build();

    @ParameterizedTest
    @CsvSource({"PLAINTEXT, true", "PLAINTEXT, false", "SASL_PLAINTEXT, true"})
    void whatIsNoBrokerIsNamedAndItsAnswerIsNotTakenForALength(String protocol, boolean http) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> answerAll(server, http ? HTTP : TLS_ALERT));
            String address = "127.0.0.1:" + server.getLocalPort();
            String given = """
                    security.protocol=%s
                    sasl.mechanism=PLAIN
                    sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="a" password="b";
                    """.formatted(protocol);
            var outcome = new CompletableFuture<Sink.Outcome>();

            new KafkaSink(new FeedSettings(address, "orders", given)).send("kafka", List.of(EVENT), outcome::complete);

            assertThat(outcome.get().unsent()).containsExactly(EVENT);
            assertThat(outcome.get().cause()).contains(server.getLocalPort() + " does not answer as a Kafka broker");
        }
    }

    @Test
    void aSendFollowsItsPartitionAwayFromALeaderThatIsSilent() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            broker.nameAsLeader(silent.getLocalPort());
            var outcome = new CompletableFuture<Sink.Outcome>();

            new KafkaSink(new FeedSettings("127.0.0.1:" + broker.port(), FakeBroker.TOPIC, "delivery.timeout.ms=40000"))
                    .send(FakeBroker.CLUSTER, List.of(EVENT), outcome::complete);
            try (Socket _ = silent.accept();
                    Socket _ = silent.accept()) {
                broker.nameAsLeader(broker.port());

                assertThat(outcome.get().unsent()).as(outcome.get().cause()).isEmpty();
            }
        }
    }

    /** No time-out can end the wait here. */
    @Test
    void aSendLeavesALeaderThatFallsSilentOnceAnotherIsNamed() throws Exception {
        try (FakeBroker cutOff = new FakeBroker();
                FakeBroker heir = new FakeBroker()) {
            String given = """
                    request.timeout.ms=3600000
                    delivery.timeout.ms=7200000
                    max.block.ms=3600000
                    max.in.flight.requests.per.connection=1
                    metadata.max.age.ms=100
                    """;
            var arrived = new CompletableFuture<Boolean>();
            var mended = new CompletableFuture<Boolean>();
            var outcome = new CompletableFuture<Sink.Outcome>();
            cutOff.onRecords = () -> {
                arrived.complete(true);
                mended.join();
            };
            cutOff.nameAsFollower(heir.port());
            heir.nameAsFollower(cutOff.port());
            heir.nameAsLeader(cutOff.port());
            KafkaSink sink = new KafkaSink(new FeedSettings("127.0.0.1:" + heir.port(), FakeBroker.TOPIC, given));
            sink.send(FakeBroker.CLUSTER, List.of(EVENT), outcome::complete);
            arrived.get(2, MINUTES);

            heir.nameAsLeader(heir.port());
            try {
                assertThat(outcome.get(2, MINUTES).unsent()).isEmpty();
            } finally {
                mended.complete(true);
                sink.close();
            }
        }
    }

    @Test
    void noBrokerIsAskedToCreateTheTopic() throws Exception {
        try (FakeBroker broker = new FakeBroker()) {
            var found = new CompletableFuture<Object>();
            KafkaSink sink = new KafkaSink(
                    new FeedSettings("127.0.0.1:" + broker.port(), FakeBroker.TOPIC, "max.block.ms=60000"));

            sink.locate(found::complete, found::complete);

            assertThat(found.get()).isNotInstanceOf(String.class);
            assertThat(broker.mayCreateTopics).containsOnly(false);
            sink.close();
        }
    }

    @Test
    void aSendEndsThoughItsRequestForATokenIsNeverAnswered() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String given = """
                    security.protocol=SASL_PLAINTEXT
                    sasl.mechanism=OAUTHBEARER
                    sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
                    sasl.oauthbearer.token.endpoint.url=http://127.0.0.1:%d/token
                    sasl.oauthbearer.client.credentials.client.id=a
                    sasl.oauthbearer.client.credentials.client.secret=b
                    """.formatted(silent.getLocalPort());
            var outcome = new CompletableFuture<Sink.Outcome>();
            KafkaSink sink = new KafkaSink(new FeedSettings("127.0.0.1:" + broker.port(), FakeBroker.TOPIC, given));

            sink.send(FakeBroker.CLUSTER, List.of(EVENT), outcome::complete);

            assertThat(outcome.get(2, MINUTES).unsent()).containsExactly(EVENT);
            assertThat(outcome.get().cause()).contains("timed out");
            sink.close();
        }
    }

    @Test
    void aClosedSinkDoesNotTryTheSendsThatWereQueued() throws Exception {
        try (FakeBroker broker = new FakeBroker()) {
            var closed = new CompletableFuture<Boolean>();
            var outcome = new CompletableFuture<Sink.Outcome>();
            KafkaSink sink = new KafkaSink(new FeedSettings("127.0.0.1:" + broker.port(), FakeBroker.TOPIC, ""));
            sink.locate(_ -> closed.join(), _ -> closed.join());
            sink.send(FakeBroker.CLUSTER, List.of(EVENT), outcome::complete);

            sink.close();
            closed.complete(true);

            assertThat(outcome.get().unsent()).containsExactly(EVENT);
            assertThat(outcome.get().cause()).startsWith("the feed has left these brokers");
        }
    }

    private static void answerAll(ServerSocket server, String answer) {
        while (!server.isClosed()) {
            try (Socket caller = server.accept()) {
                caller.getOutputStream().write(answer.getBytes(ISO_8859_1));
                var _ = caller.getInputStream().readAllBytes();
            } catch (IOException _) {
                // The caller has hung up, or the test is over.
            }
        }
    }
}
