package larkspur.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookSinkTest {
    private static final String OTHER_SECRET = "whsec_ICEiIyQlJicoKSorLC0uLzAxMjM0NTY3ODk6Ozw9Pj8=";

    /** Three events each of four orders, as they would happen. */
    private static final List<FeedEvent> PAGE = IntStream.range(0, 12)
            .mapToObj(place -> FeedEvent.newBuilder()
                    .setOrder(OrderRef.of("zoë-" + place % 4, 7 + place % 4).key())
                    .setKind(FeedEvent.Kind.forNumber(place / 4))
                    .setSequence(1 + place / 4)
                    .build())
            .toList();

    @AutoClose
    private final Receiver receiver = new Receiver();

    WebhookSinkTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {Receiver.SECRET, OTHER_SECRET + "," + Receiver.SECRET, Receiver.SECRET + "," + OTHER_SECRET})
    void aPageIsOneSignedBatchThatKeepsItsIdWhenItIsSentAgain(String secrets) {
        receiver.rule = (_, exchange) ->
                exchange.getRequestHeaders().getFirst("content-type").startsWith("application/cloudevents-batch+json")
                        ? 200
                        : 415;

        assertThat(send(secrets).unsent()).isEmpty();
        assertThat(receiver.events)
                .extracting(event -> event.path("ordersequence").asInt())
                .hasSize(12)
                .isSorted();
        send(secrets);
        assertThat(receiver.ids).containsExactly(receiver.ids.getFirst(), receiver.ids.getFirst());
    }

    @Test
    void anotherSecretDoesNotPass() {
        Sink.Outcome outcome = send(OTHER_SECRET);

        assertThat(outcome.unsent()).isEqualTo(PAGE);
        assertThat(outcome.cause()).isEqualTo("the receiver answered 401");
    }

    @ParameterizedTest
    @ValueSource(ints = {301, 302, 307, 308})
    void aRedirectIsNotFollowed(int status) throws IOException {
        try (Receiver elsewhere = new Receiver()) {
            receiver.rule = (_, exchange) -> {
                exchange.getResponseHeaders().add("location", elsewhere.url());
                return status;
            };

            Sink.Outcome outcome = send(Receiver.SECRET);

            assertThat(outcome.unsent()).isEqualTo(PAGE);
            assertThat(outcome.cause()).contains("redirects are not followed");
            assertThat(elsewhere.ids).isEmpty();
        }
    }

    @Test
    void aBatchThatIsTooLargeIsHalvedAndKeepsItsOrder() {
        receiver.rule = (body, _) -> body.length() > 1000 ? 413 : 204;

        assertThat(send(Receiver.SECRET).unsent()).isEmpty();
        assertThat(receiver.events)
                .extracting(event -> event.path("ordersequence").asInt())
                .hasSize(12)
                .isSorted();
    }

    @Test
    void anEventThatTheReceiverCannotProcessHoldsUpOnlyItsOwnOrder() {
        receiver.rule = (body, _) -> body.contains(new OrderRef(PAGE.get(5).getOrder()).id() + ".2") ? 422 : 204;

        Sink.Outcome outcome = send(Receiver.SECRET);

        assertThat(outcome.refused()).containsExactly(PAGE.get(5), PAGE.get(9));
        assertThat(outcome.unsent()).isEmpty();
        assertThat(receiver.events).hasSize(10);
    }

    @Test
    void nothingOvertakesTheHalfThatFailed() {
        receiver.rule = (_, _) -> List.of(413, 413, 204, 500, 204, 204).get(receiver.ids.size() - 1);

        assertThat(send(Receiver.SECRET).unsent()).isEqualTo(PAGE.subList(3, 12));
        assertThat(receiver.events).hasSize(3);
    }

    /** A gateway gives up on a batch that takes too long. */
    @Test
    void aBatchThatFailsForItsSizeGetsSmallerAndNoEventIsSetAside() {
        receiver.rule = (body, _) -> body.length() > 1000 ? 504 : 204;
        Sink sink = new WebhookSink(new FeedSettings(receiver.url(), "", "", Receiver.SECRET), Trust.SYSTEM);
        List<FeedEvent> left = PAGE;

        for (int tries = 0; tries < 12 && !left.isEmpty(); tries++) {
            CompletableFuture<Sink.Outcome> outcome = new CompletableFuture<>();
            sink.send("", left, outcome::complete);
            assertThat(outcome.join().refused()).isEmpty();
            left = outcome.join().unsent();
        }
        sink.close();

        assertThat(receiver.events)
                .extracting(event -> event.path("ordersequence").asInt())
                .hasSize(12)
                .isSorted();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "204 No Content\r\nContent-Length: 4\r\n\r\n",
                "204 No Content\r\nTransfer-Encoding: chunked\r\n\r\n",
                "200 OK\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nOK",
                "200 OK\r\nTransfer-Encoding: identity\r\n\r\nOK",
                "200 OK\r\nContent-Length: 4\r\n\r\nOK"
            })
    void aStatusCountsWhateverFollowsIt(String answer) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Thread.ofVirtual().start(() -> {
                try (Socket caller = server.accept()) {
                    caller.getOutputStream().write(("HTTP/1.1 " + answer).getBytes(US_ASCII));
                    caller.shutdownOutput();
                    caller.getInputStream().readAllBytes();
                } catch (IOException _) {
                    // The caller has dropped the connection.
                }
            });

            assertThat(send("http://127.0.0.1:" + server.getLocalPort(), Receiver.SECRET, Duration.ofSeconds(30))
                            .unsent())
                    .isEmpty();
        }
    }

    @Test
    void oneShardsFailuresLeaveAnothersBatchesWhole() {
        Sink sink = new WebhookSink(new FeedSettings(receiver.url(), "", "", Receiver.SECRET), Trust.SYSTEM);
        receiver.rule = (_, _) -> 500;
        send(sink.forOneShard());
        receiver.rule = (_, _) -> 204;
        receiver.ids.clear();

        assertThat(send(sink.forOneShard()).unsent()).isEmpty();
        sink.close();

        assertThat(receiver.ids).hasSize(1);
    }

    /** An erasure may have changed the rest meanwhile. */
    @Test
    void theRestOfAPageThatGoesSlowlyIsHandedBackAtOnce() {
        receiver.rule = (_, _) -> {
            Thread.sleep(1600);
            return receiver.ids.size() == 1 ? 413 : 204;
        };

        Sink.Outcome outcome = send(Receiver.SECRET, Duration.ofSeconds(30));

        assertThat(outcome.unsent()).isEqualTo(PAGE.subList(6, 12));
        assertThat(outcome.pause()).isZero();
    }

    @Test
    void aRetryAfterMayBeADate() {
        receiver.rule = (_, exchange) -> {
            exchange.getResponseHeaders()
                    .add(
                            "retry-after",
                            RFC_1123_DATE_TIME.format(
                                    Instant.now().plusSeconds(200).atZone(ZoneOffset.UTC)));
            return 429;
        };

        assertThat(send(Receiver.SECRET).pause()).isBetween(Duration.ofSeconds(150), Duration.ofSeconds(202));
    }

    @Test
    void theNextTryWaitsAsLongAsTheReceiverAsks() {
        receiver.rule = (_, exchange) -> {
            exchange.getResponseHeaders().add("retry-after", "20");
            return 429;
        };

        assertThat(send(Receiver.SECRET).pause()).isBetween(Duration.ofSeconds(20), Duration.ofSeconds(21));
    }

    @Test
    void aReceiverThatHangsOrIsGoneFailsWithoutShowingTheUrlsPath() {
        CountDownLatch end = new CountDownLatch(1);
        receiver.rule = (_, _) -> {
            end.await();
            return 500;
        };

        assertThat(send(Receiver.SECRET, Duration.ofSeconds(1)).cause())
                .isEqualTo("the receiver did not answer in 1 s");
        end.countDown();
        String url = receiver.url();
        receiver.close();
        assertThat(send(url, Receiver.SECRET, Duration.ofSeconds(30)).cause())
                .contains("can't be reached")
                .doesNotContain("in-the-url");
    }

    private Sink.Outcome send(String secrets) {
        return send(secrets, Duration.ofMinutes(10));
    }

    private Sink.Outcome send(String secrets, Duration timeout) {
        return send(receiver.url(), secrets, timeout);
    }

    private static Sink.Outcome send(String url, String secrets, Duration timeout) {
        Sink sink = new WebhookSink(new FeedSettings(url, "", "", secrets), Trust.SYSTEM, timeout);
        Sink.Outcome outcome = send(sink);
        sink.close();
        return outcome;
    }

    private static Sink.Outcome send(Sink sink) {
        CompletableFuture<Sink.Outcome> outcome = new CompletableFuture<>();
        sink.send("", PAGE, outcome::complete);
        return outcome.join();
    }
}
