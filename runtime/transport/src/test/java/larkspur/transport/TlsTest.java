package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import com.google.protobuf.StringValue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import larkspur.certs.Authority;
import larkspur.platform.Network.Topic;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class TlsTest {
    private static final String HOST = "127.0.0.1";
    private static final HttpRequest GET = HttpRequest.get("/", Headers.NONE);

    @TempDir
    static Path dir;

    private final Rig rig = new Rig();
    private final Queue<String> heard = new ConcurrentLinkedQueue<>();
    private final Queue<String> log = new ConcurrentLinkedQueue<>();
    private final Logger logger = (Logger) LoggerFactory.getLogger("larkspur");
    private final AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
            log.add(event.getFormattedMessage() + ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
    };

    /** Each of these identities trusts the same CA. */
    @BeforeAll
    static void issue() throws IOException {
        Instant now = Instant.now();
        Duration week = Duration.ofDays(7);
        Authority ours = new Authority(dir);
        Files.move(ours.issue(List.of(HOST), now, now.plus(week)), dir.resolve("good"));
        Files.move(ours.issue(List.of("elsewhere.example"), now, now.plus(week)), dir.resolve("misnamed"));
        Files.move(ours.issue(List.of(HOST), now.minus(week), now.minusSeconds(60)), dir.resolve("expired"));
        Files.move(ours.issue(List.of(HOST), now.plus(week), now.plus(week)), dir.resolve("early"));
        Files.move(ours.issue(List.of(HOST), now, now.plus(week)), dir.resolve("mismatched"));
        Files.copy(dir.resolve("good/key.pem"), dir.resolve("mismatched/key.pem"), REPLACE_EXISTING);
        Files.move(
                new Authority(dir.resolve("theirs")).issue(List.of(HOST), now, now.plus(week)), dir.resolve("foreign"));
        Files.copy(dir.resolve("ca.pem"), dir.resolve("foreign/ca.pem"), REPLACE_EXISTING);
    }

    @BeforeEach
    void listenToLog() {
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.DEBUG);
    }

    @AfterEach
    void close() {
        rig.close();
        logger.detachAppender(appender);
        logger.setLevel(null);
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void servesTheJdksClientAndRefusesALargeBody(Version version) throws Exception {
        var request = java.net.http.HttpRequest.newBuilder(url(serve("good")));
        try (var client = java.net.http.HttpClient.newBuilder()
                .sslContext(trust().jdkContext())
                .version(version)
                .build()) {
            var answer = client.send(request.POST(BodyPublishers.ofString("hi")).build(), BodyHandlers.ofString());
            assertThat(answer.version()).isEqualTo(version);
            assertThat(answer.body()).isEqualTo("POST / hi");

            request.POST(BodyPublishers.ofByteArray(new byte[Rig.MAX_BODY_BYTES + 1]));
            assertThat(client.send(request.build(), BodyHandlers.ofString()).statusCode())
                    .isEqualTo(413);
        }
    }

    @Test
    void carriesManyCallsOfManySizesAtOnce() {
        HttpClient client = new Http2Client(rig.loop, url(serve("good")), trust());
        List<String> bodies =
                IntStream.range(1, 300).mapToObj(n -> (n + ".").repeat(n * 50)).toList();

        List<CompletableFuture<HttpClient.Result>> answers = bodies.stream()
                .map(body -> HttpRequest.post("/", Headers.NONE, body.getBytes(ISO_8859_1)))
                .map(request -> rig.send(client, request, Rig.PATIENCE))
                .toList();

        assertThat(answers.stream().map(answer -> text(answer.join())).toList())
                .isEqualTo(bodies.stream().map("POST / "::concat).toList());
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            foreign,  its certificate is not signed by a CA that is trusted here
            misnamed, its certificate is for another name
            expired,  its certificate has expired
            early,    its certificate is not valid yet
            """)
    void aBadCertificateIsNamedByCallerPeerAndOwner(String name, String cause) throws IOException {
        assertThat(call(url(serve(name)), trust()))
                .isInstanceOfSatisfying(
                        HttpClient.NotSent.class,
                        failure -> assertThat(failure.cause()).contains(cause));
        assertThat(log).anyMatch(line -> line.startsWith("No TLS with " + HOST) && line.contains(cause));
        dialUntil(identity("good"), identity(name), log, "No TLS with node 1: " + cause);
        assertThat(heard).isEmpty();
        assertThatThrownBy(() -> identity(name).rehearse(HOST)).hasMessageContaining(cause);
    }

    @Test
    void aPrivateCaIsNotAmongTheJdks() {
        assertThat(call(url(serve("good")), Trust.SYSTEM).toString()).contains("not signed by a CA that is trusted");
    }

    @Test
    void filesAreCheckedAtTheStart() throws IOException {
        assertThat(identity("good").rehearse(HOST).at()).isAfter(Instant.now());
        assertThatThrownBy(() -> identity("mismatched").rehearse(HOST))
                .hasMessageContaining("key.pem is not the key of cert.pem");
        assertThatThrownBy(() -> identity("absent")).hasMessageContaining("cert.pem does not exist");
        assertThatThrownBy(() -> Trust.of(dir.resolve("ca.key"))).hasMessageContaining("valid certificates");

        String saved = "\uFEFF" + Files.readString(dir.resolve("ca.pem")).replace("\n", "  \r\n");
        Trust untidy = Trust.of(Files.writeString(dir.resolve("untidy.pem"), saved));
        assertThat(text(call(url(serve("good")), untidy))).isEqualTo("GET /");

        Path pasted = Files.createDirectory(dir.resolve("pasted"));
        for (String name : List.of("cert.pem", "key.pem", "ca.pem")) {
            Files.writeString(
                    pasted.resolve(name),
                    Files.readString(dir.resolve("good").resolve(name)).replace("\n", " \n"));
        }
        assertThat(identity("pasted").rehearse(HOST).at()).isAfter(Instant.now());
        Files.writeString(pasted.resolve("key.pem"), "");
        assertThatThrownBy(() -> identity("pasted")).hasMessageContainingAll(pasted.toString(), "valid private key");
    }

    @Test
    void aPresentedChainIsKnownWhileItsClientIsOpenAndARenewalShowsOnRefresh() throws IOException {
        Instant later = Instant.now().plus(Duration.ofDays(100)).truncatedTo(ChronoUnit.SECONDS);
        Files.move(
                new Authority(dir).issue(List.of(HOST, "renewed.test"), Instant.now(), later), dir.resolve("renewed"));
        HttpServer server = serve("good");
        InetSocketAddress address = server.address();
        Trust trust = trust();
        try (Http2Client client = new Http2Client(rig.loop, url(server), trust)) {
            assertThat(rig.send(client, GET, Rig.PATIENCE).join()).isInstanceOf(HttpResponse.class);
            assertThat(trust.presented().ends())
                    .containsExactly(Map.entry(
                            url(server).getAuthority(), identity("good").rehearse(HOST)));

            server.close();
            HttpServer.start(rig.loop, address, identity("renewed"), Rig.MAX_BODY_BYTES, Rig::echo);
            trust.presented().refresh();
            assertThat(trust.presented().ends().values()).map(ChainEnd::at).containsExactly(later);
        }
        assertThat(trust.presented().ends()).isEmpty();
    }

    @Test
    void plainTextAndTlsAreEachToldOfTheOther() throws IOException {
        HttpServer server = serve("good");
        assertThat(text(call(Rig.url(server), trust()))).contains("speaks only TLS");
        assertThat(log).anyMatch(line -> line.contains("must begin with https://"));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            assertThat(exchange(socket, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"))
                    .contains(" 426 ", "upgrade: TLS/1.3, HTTP/1.1", "connection: upgrade", "speaks only TLS");
        }
        assertThat(call(url(rig.serve(Rig::echo)), trust()).toString()).contains("it does not speak TLS");
    }

    @Test
    void aCallersHandshakeWaitsOffTheLoop() {
        URI url = url(serve("good"));
        HttpClient known = new Http2Client(rig.loop, url, trust());
        assertThat(rig.send(known, GET, Rig.PATIENCE).join()).isInstanceOf(HttpResponse.class);
        CompletableFuture<Void> busy = new CompletableFuture<>();
        Tls.CALLERS_HANDSHAKES.execute(busy::join);
        try {
            assertThat(rig.send(new Http2Client(rig.loop, url, trust()), GET, Duration.ofSeconds(1))
                            .join())
                    .isInstanceOf(HttpClient.NotSent.class);
            assertThat(rig.send(known, GET, Rig.PATIENCE).join()).isInstanceOf(HttpResponse.class);
        } finally {
            busy.complete(null);
        }
    }

    @ParameterizedTest
    @CsvSource({"payment, true", "payment.test, true", "127.0.0.1, false", "::1, false"})
    void aHostNameIsSentInTheHandshakeEvenWithoutADot(String host, boolean sent) {
        EmbeddedChannel channel = new EmbeddedChannel();
        Tls.dial(trust().context(), channel, InetSocketAddress.createUnresolved(host, 443));
        ByteBuf hello = channel.readOutbound();
        assertThat(hello.toString(ISO_8859_1).contains(host)).isEqualTo(sent);
        hello.release();
    }

    @Test
    void aServerOfHttp1ThatWantsAClientsCertificateIsSentNoCall() throws Exception {
        var sockets =
                ((JdkSslContext) identity("good").acceptingPeers).context().getServerSocketFactory();
        try (ServerSocket listener = sockets.createServerSocket(0, 1, Rig.ANY_PORT.getAddress())) {
            URI url = URI.create("https://" + HOST + ":" + listener.getLocalPort());
            var result = rig.send(new Http2Client(rig.loop, url, trust()), GET, Rig.PATIENCE);
            try (SSLSocket socket = (SSLSocket) listener.accept()) {
                socket.setNeedClientAuth(true);
                socket.setHandshakeApplicationProtocolSelector((_, _) -> "http/1.1");
                assertThat(catchIOException(socket::startHandshake)).isNotNull();
                assertThat(result.join()).isInstanceOf(HttpClient.NotSent.class);
            }
        }
    }

    @Test
    void peersTalkInsideMutualTls() throws IOException {
        dialUntil(identity("good"), identity("good"), heard, "hello");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            expired, good,  No TLS with 127.0.0.1: its certificate has expired
            foreign, good,  No TLS with 127.0.0.1: it showed no certificate
            ,        good,  No TLS with 127.0.0.1: it does not speak TLS
            good,        ,  'it speaks TLS, and this node does not'
            """)
    void aPeerThatDialsIsRefusedByName(@Nullable String dialler, @Nullable String listener, String warning)
            throws IOException {
        dialUntil(
                dialler == null ? null : identity(dialler), listener == null ? null : identity(listener), log, warning);
        assertThat(heard).isEmpty();
    }

    /** Netty's exception holds a dump of the bytes. */
    @Test
    void plainTextSentToAPeerPortIsNotLogged() throws IOException {
        List<InetSocketAddress> addresses = twoAddresses();
        node(1, addresses, identity("good"));
        try (Socket socket = Rig.connect(addresses.get(1).getPort())) {
            exchange(socket, "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer sesame\r\n\r\n");
        }
        await().atMost(Rig.PATIENCE).until(() -> log.toString().contains("Closing the connection"));
        assertThat(log.toString()).doesNotContain("sesame", HexFormat.of().formatHex("sesame".getBytes(ISO_8859_1)));
    }

    /** Nothing, part of a header, part of a record, and a hello that announces 16 MB. */
    @ParameterizedTest
    @ValueSource(strings = {"", "1603", "160301020001", "160301000401ffffff"})
    void aHandshakeThatStallsOrIsTooLargeIsCutOff(String hex) throws IOException {
        HttpServer server =
                new HttpServer(rig.loop, Rig.ANY_PORT, identity("good"), 100, Rig::echo, Duration.ofMillis(5));
        try (Socket socket = Rig.connect(server.address().getPort())) {
            assertThat(exchange(socket, new String(HexFormat.of().parseHex(hex), ISO_8859_1)))
                    .doesNotContain("HTTP");
        }
    }

    @Test
    void aSlowRequestIsCutOff() {
        HttpServer server =
                new HttpServer(rig.loop, Rig.ANY_PORT, identity("good"), 100, Rig::echo, Duration.ofMillis(40));
        // On a busy machine the handshake itself may overrun these short seconds.
        await().atMost(Rig.PATIENCE).ignoreExceptions().untilAsserted(() -> {
            try (Socket socket = secure(server)) {
                assertThat(exchange(socket, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nslow"))
                        .contains(" 408 ");
            }
        });
    }

    @Test
    void aLargeHeadIsRefusedOverTls12Too() throws IOException {
        try (SSLSocket socket = secure(serve("good"))) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            assertThat(exchange(socket, "GET / HTTP/1.1\r\nHost: a\r\nLarge: " + "x".repeat(20_000) + "\r\n\r\n"))
                    .contains(" 431 ");
        }
    }

    @Test
    void aServerThatNeverShakesHandsIsGivenUp() throws IOException {
        try (ServerSocket mute = Rig.listen()) {
            URI url = URI.create("https://" + HOST + ":" + mute.getLocalPort());
            HttpClient client = new Http2Client(rig.loop, url, trust(), Duration.ofMillis(10), 99);
            assertThat(rig.send(client, GET, Rig.PATIENCE).join())
                    .isInstanceOf(HttpClient.NotSent.class)
                    .asString()
                    .contains("gone silent");
        }
    }

    /** Netty's own close would go on sending, and a call that has timed out must not arrive later. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aConnectionWithUnsentBytesClosesAtOnce(boolean orderly) throws IOException {
        var sockets = ((JdkSslContext) identity("good").forCallers).context().getServerSocketFactory();
        try (ServerSocket listener = sockets.createServerSocket(0, 1, Rig.ANY_PORT.getAddress())) {
            var address = InetSocketAddress.createUnresolved(HOST, listener.getLocalPort());
            var connected = new CompletableFuture<Channel>();
            Sockets.connect(
                    rig.loop,
                    address,
                    connected::complete,
                    cause -> connected.completeExceptionally(new IOException(cause)));
            Channel channel = connected.join();
            Outflow outflow = rig.loop.call(() -> {
                Outflow installed = new Outflow(rig.loop, channel, () -> {});
                Tls.dial(trust().context(), channel, address);
                installed.pack().writeZero(32 << 20);
                return installed;
            });
            try (Socket stalled = listener.accept()) {
                assertThat(stalled.getInputStream().read()).isZero();

                assertThat(rig.loop.call(() -> {
                            assertThat(outflow.unsentBytes()).isPositive();
                            if (orderly) {
                                var _ = channel.close();
                            } else {
                                outflow.abort();
                            }
                            return channel.isOpen();
                        }))
                        .isFalse();
            }
        }
    }

    private void dialUntil(@Nullable Identity dialler, @Nullable Identity listener, Queue<String> lines, String text)
            throws IOException {
        List<InetSocketAddress> addresses = twoAddresses();
        node(1, addresses, listener);
        PeerNetwork zero = node(0, addresses, dialler);
        await().atMost(Rig.PATIENCE).untilAsserted(() -> {
            rig.loop.execute(() -> zero.send(1, Topic.SAGA, StringValue.of("hello")));
            assertThat(lines).anyMatch(line -> line.contains(text));
        });
    }

    private PeerNetwork node(int id, List<InetSocketAddress> addresses, @Nullable Identity identity) {
        return rig.loop.call(() -> {
            PeerNetwork network =
                    new PeerNetwork(rig.loop, id, addresses.get(id), addresses, "two", "secret", identity);
            network.listen(
                    Topic.SAGA,
                    (_, message) -> heard.add(StringValue.parseFrom(message).getValue()));
            return network;
        });
    }

    private static List<InetSocketAddress> twoAddresses() throws IOException {
        try (ServerSocket first = Rig.listen();
                ServerSocket second = Rig.listen()) {
            return List.of(
                    InetSocketAddress.createUnresolved(HOST, first.getLocalPort()),
                    InetSocketAddress.createUnresolved(HOST, second.getLocalPort()));
        }
    }

    /** All that comes back until the server closes. It throws if the server never does. */
    private static String exchange(Socket socket, String sent) throws IOException {
        socket.getOutputStream().write(sent.getBytes(ISO_8859_1));
        try {
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        } catch (SocketException reset) {
            return "";
        }
    }

    private static SSLSocket secure(HttpServer server) throws IOException {
        int port = server.address().getPort();
        return (SSLSocket) trust().jdkContext().getSocketFactory().createSocket(Rig.connect(port), HOST, port, true);
    }

    private HttpClient.Result call(URI url, Trust trust) {
        return rig.send(new Http2Client(rig.loop, url, trust), GET, Rig.PATIENCE)
                .join();
    }

    private HttpServer serve(String name) {
        return HttpServer.start(rig.loop, Rig.ANY_PORT, identity(name), Rig.MAX_BODY_BYTES, Rig::echo);
    }

    private static String text(HttpClient.Result result) {
        return result instanceof HttpResponse response ? new String(response.body(), ISO_8859_1) : result.toString();
    }

    private static URI url(HttpServer server) {
        return URI.create("https://" + HOST + ":" + server.address().getPort());
    }

    private static Identity identity(String name) {
        return new Identity(dir.resolve(name));
    }

    private static Trust trust() {
        return Trust.of(Authority.file(dir));
    }
}
