package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.conformance.CheckProviderCommand;
import larkspur.transport.Trust;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An adapter in this process, and requests to it about one order. */
final class TestAdapter implements AutoCloseable {
    static final String ORDER = "ord_1";
    private static final String KEY = "the-adapters-key";

    record Reply(int status, JsonNode body) {
        String field(String name) {
            return body.path(name).asString("");
        }

        /** The result, or else the status and whether the call is said not to have executed. */
        String summary() {
            return body.has("result") ? field("result") : status + (body.has("not_executed") ? " not_executed" : "");
        }
    }

    final Database database;
    private final AdapterServer server;

    TestAdapter(Backend backend, String databaseUrl) {
        this(_ -> backend, databaseUrl);
    }

    TestAdapter(Function<Plans, Backend> backend, String databaseUrl) {
        database = new Database(databaseUrl);
        server = new AdapterServer(
                backend.apply(new Plans(database)),
                database,
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                null,
                List.of(KEY));
    }

    /** The fields are JSON with single quotes. No position is sent, which is allowed until a cluster has a fence. */
    Reply post(String route, String key, String fields) {
        return post(ORDER, route, key, fields);
    }

    /** Takes the names and values of further headers in turn. */
    Reply post(String order, String route, String key, String fields, String... headers) {
        String body =
                "{'order':'%s','customer':'ada',%s}".formatted(order, fields).replace('\'', '"');
        return send(
                route,
                HttpRequest.newBuilder()
                        .headers(Stream.concat(Stream.of("Idempotency-Key", key), Stream.of(headers))
                                .toArray(String[]::new))
                        .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    int health() {
        return get("lookup").status;
    }

    Reply get(String route) {
        return send(route, HttpRequest.newBuilder());
    }

    Reply get(String route, String header) {
        return send(route, HttpRequest.newBuilder().header(header, "true"));
    }

    private Reply send(String route, HttpRequest.Builder builder) {
        HttpRequest request = builder.uri(URI.create(url() + "/v1/" + route))
                .header("Authorization", "Bearer " + KEY)
                .build();
        HttpResponse<String> answer = Trust.SYSTEM
                .blockingClient()
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
        return new Reply(answer.statusCode(), JsonMapper.shared().readTree(answer.body()));
    }

    /** Returns the key's result, "closed" if it has none, or the status of a failure. */
    String closeKey(String key) {
        return closeKey(ORDER, key);
    }

    String closeKey(String order, String key) {
        Reply reply = post(order, "lookup", "none", "'close':'" + key + "'");
        return reply.status != 200
                ? reply.summary()
                : reply.body
                        .path("verdicts")
                        .valueStream()
                        .filter(verdict -> verdict.path("key").asString().equals(key))
                        .map(verdict -> verdict.path("result").asString())
                        .findFirst()
                        .orElse("closed");
    }

    void requireConformance(String... arguments) {
        StringWriter report = new StringWriter();
        PrintWriter out = new PrintWriter(report);
        String[] all = Stream.concat(Stream.of(arguments), Stream.of("--url=" + url(), "--provider-key=" + KEY))
                .toArray(String[]::new);
        int exitCode = new CommandLine(new CheckProviderCommand())
                .setOut(out)
                .setErr(out)
                .execute(all);
        assertThat(exitCode).as("%s", report).isZero();
    }

    @Override
    public void close() {
        server.close();
        database.close();
    }

    String url() {
        return "http://127.0.0.1:" + server.address().getPort();
    }
}
