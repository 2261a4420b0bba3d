package larkspur.verify.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import larkspur.verify.evidence.StockSetting;
import larkspur.verify.v1.Call;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** One simulator's books. */
final class Ledger implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int SILENCE_MILLIS = 60_000;

    private final String name;
    private final URI url;
    private final Servers server;

    Ledger(String provider, URI url) {
        this.name = "the " + provider + " simulator";
        this.url = url;
        this.server = new Servers(name, List.of(url), 1);
    }

    /** A count in {@code /sim/stats}. */
    long stat(String field) throws IOException, InterruptedException {
        return json(get("/sim/stats")).path(field).asLong(0);
    }

    List<StockSetting> stock() throws IOException, InterruptedException {
        List<StockSetting> settings = new ArrayList<>();
        for (String text : new String(get("/sim/stock-ledger"), UTF_8).lines().toList()) {
            JsonNode line = json(text.getBytes(UTF_8));
            LedgerLine.requireKnown(line.path("v").asInt(0));
            settings.add(new StockSetting(
                    line.path("seq").asLong(0),
                    line.path("sku").asString(""),
                    line.path("units").isNumber() ? line.path("units").asLong() : null));
        }
        return settings;
    }

    List<Call> callsOf(String order) throws IOException, InterruptedException {
        List<Call> calls = new ArrayList<>();
        parse(get("/sim/ledger?order=" + Servers.escape(order)), calls::add);
        return calls;
    }

    /** Streams the whole ledger to a consumer that several threads call at once, in no particular order. */
    void readAll(int threads, Consumer<Call> each) throws IOException {
        // The transport's client hands over whole bodies, and this one runs to gigabytes.
        URLConnection connection = url.resolve("/sim/ledger").toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(SILENCE_MILLIS);
        connection.setReadTimeout(SILENCE_MILLIS);
        try (InputStream body = new BufferedInputStream(connection.getInputStream())) {
            Iterator<byte[]> chunks = Stream.generate(() -> wholeLines(body))
                    .takeWhile(chunk -> chunk.length > 0)
                    .iterator();
            Parallel.each(chunks, threads, chunk -> parse(chunk, each));
        } catch (IOException e) {
            throw new IOException("Can't take the ledger of %s at %s: %s".formatted(name, url, e.getMessage()), e);
        }
    }

    @Override
    public void close() {
        server.close();
    }

    private static byte[] wholeLines(InputStream body) {
        try {
            ByteArrayOutputStream chunk = new ByteArrayOutputStream(CHUNK_BYTES + 4096);
            chunk.write(body.readNBytes(CHUNK_BYTES));
            for (int next = body.read(); next >= 0 && next != '\n'; next = body.read()) {
                chunk.write(next);
            }
            return chunk.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void parse(byte[] lines, Consumer<Call> each) throws IOException {
        try (MappingIterator<LedgerLine> in = LedgerLine.READER.readValues(lines)) {
            while (in.hasNextValue()) {
                each.accept(in.nextValue().toCall());
            }
        } catch (JacksonException e) {
            throw unreadable(e);
        }
    }

    private byte[] get(String target) throws IOException, InterruptedException {
        HttpResponse response = server.get("", target, Headers.NONE, PATIENCE).response();
        if (response.status() != 200) {
            throw new IOException("%s%s answered %d; is that %s?".formatted(url, target, response.status(), name));
        }
        return response.body();
    }

    private JsonNode json(byte[] text) throws IOException {
        try {
            return JsonMapper.shared().readTree(text);
        } catch (JacksonException e) {
            throw unreadable(e);
        }
    }

    /** The parser's own message may quote a payment token. */
    private IOException unreadable(JacksonException cause) {
        return new IOException("The books of " + name + " are not the JSON that this build reads", cause);
    }
}
