package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OverSocketsTest {
    @ParameterizedTest
    @EnumSource
    void takesBodiesUpToTheLimitFromARealClient(HttpClient.Version version) throws Exception {
        try (NettyLoop loop = new NettyLoop("api");
                HttpServer server = HttpServer.start(
                        loop,
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        HttpApi.MAX_BODY_BYTES,
                        Rig.newApi(loop, new FakeCluster(loop)));
                HttpClient client = HttpClient.newBuilder().version(version).build()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + server.address().getPort() + Rig.ORDERS))
                    .timeout(Duration.ofMinutes(1))
                    .header("AUTHORIZATION", "bearer shop-key")
                    .header("Idempotency-Key", "\"k1\"")
                    .header("Content-Type", "application/json; charset=utf-8");
            String full = Rig.ORDER
                    + " "
                            .repeat(HttpApi.MAX_BODY_BYTES
                                    - (int) BodyPublishers.ofString(Rig.ORDER).contentLength());

            HttpResponse<String> accepted =
                    client.send(request.POST(BodyPublishers.ofString(full)).build(), BodyHandlers.ofString());
            HttpResponse<String> refused = client.send(
                    request.POST(BodyPublishers.ofString(full + " ")).build(), BodyHandlers.ofString());

            assertThat(accepted.version()).isEqualTo(version);
            assertThat(accepted.statusCode()).isEqualTo(202);
            assertThat(Rig.json(accepted.body()).get("ship_to"))
                    .isEqualTo(Rig.json(Rig.ORDER).get("ship_to"));
            assertThat(refused.statusCode()).isEqualTo(413);
            assertThat(refused.headers().firstValue("content-type")).hasValue("application/problem+json");
            assertThat(Rig.json(refused.body()).get("code").asString()).isEqualTo("too_large");
        }
    }
}
