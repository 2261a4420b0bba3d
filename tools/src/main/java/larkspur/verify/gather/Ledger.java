package larkspur.verify.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.load.Part;
import larkspur.simulators.CallStream;
import larkspur.simulators.Regions;
import larkspur.simulators.v1.Call;
import larkspur.transport.Trust;
import larkspur.verify.evidence.ReturnedRefunds;
import larkspur.verify.evidence.StockSetting;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** One provider's books, as far as they concern one part of the customers. Any thread may call it. */
final class Ledger {
    private static final int STOCK_LEDGER_VERSION = 1;

    private interface Reading<T> {
        T from(InputStream body) throws IOException;
    }

    private final String name;
    private final URI entrance;
    private final Trust trust;
    private final Part part;
    private final Regions regions;

    /** Any one of a provider's regions names the others. */
    Ledger(String provider, URI url, Trust trust, Part part) throws IOException {
        this.trust = trust;
        this.name = "the " + provider + " simulator";
        this.entrance = url;
        this.part = part;
        this.regions = get(url, "/sim/regions", body -> JsonMapper.shared().readValue(body, Regions.class));
    }

    int regionCount() {
        return regions.count();
    }

    /** A count in {@code /sim/stats}, of all regions together. */
    long stat(String field) throws IOException {
        return get(
                entrance,
                "/sim/stats",
                body -> JsonMapper.shared().readTree(body).required(field).asLong());
    }

    /** By region. Those without a customer of the part are left empty. */
    List<List<StockSetting>> stock() throws IOException {
        List<List<StockSetting>> byRegion = new ArrayList<>();
        for (int region = 0; region < regions.count(); region++) {
            byRegion.add(
                    regionsOfPart().contains(region)
                            ? get(url(region), "/sim/own/stock-ledger", Ledger::settings)
                            : List.of());
        }
        return byRegion;
    }

    ReturnedRefunds returnedRefunds() throws IOException {
        Set<ReturnedRefunds.Entry> entries = new HashSet<>();
        for (int region : regionsOfPart()) {
            Set<String> cursors = new HashSet<>();
            for (String cursor = ""; cursors.add(cursor); ) {
                JsonNode page = returnedRefunds(region, cursor);
                for (JsonNode entry : page.path("refunds")) {
                    entries.add(new ReturnedRefunds.Entry(
                            entry.path("order").asString(""),
                            entry.path("refund").asString("")));
                    cursor = page.path("cursor").asString("");
                }
            }
        }
        return new ReturnedRefunds(entries);
    }

    /** A provider that sends no refund back need not have the list. */
    private JsonNode returnedRefunds(int region, String cursor) throws IOException {
        try {
            return get(
                    url(region),
                    "/v1/returned-refunds?cursor=" + URLEncoder.encode(cursor, UTF_8),
                    JsonMapper.shared()::readTree);
        } catch (IOException e) {
            if (e.getCause() instanceof FileNotFoundException) {
                return MissingNode.getInstance();
            }
            throw e;
        }
    }

    List<Call> callsOf(String customer, String order) throws IOException {
        String target = "/sim/own/calls?order=" + URLEncoder.encode(order, UTF_8);
        return get(url(regions.of(customer)), target, body -> CallStream.parse(body.readAllBytes()));
    }

    /** Streams the part's calls, unparsed, to a consumer that one thread for each region calls. */
    void readAll(Consumer<byte[]> each) throws IOException {
        String target = "/sim/own/calls?first_bucket=" + part.firstBucket() + "&end_bucket=" + part.endBucket();
        Parallel.each(
                regionsOfPart(),
                regions.count(),
                region -> get(url(region), target, body -> {
                    CallStream.read(body, each);
                    return region;
                }));
    }

    private List<Integer> regionsOfPart() {
        return part.regions(regions.count());
    }

    private URI url(int region) {
        return regions.count() == 1 ? entrance : regions.urls().get(region);
    }

    private static List<StockSetting> settings(InputStream body) throws IOException {
        List<StockSetting> settings = new ArrayList<>();
        for (String text : new String(body.readAllBytes(), UTF_8).lines().toList()) {
            JsonNode line = JsonMapper.shared().readTree(text);
            if (line.path("v").asInt(0) != STOCK_LEDGER_VERSION) {
                throw new IOException("its stock ledger is in format " + line.path("v")
                        + ", and this build reads format " + STOCK_LEDGER_VERSION);
            }
            settings.add(new StockSetting(
                    line.path("seq").asLong(0),
                    line.path("sku").asString(""),
                    line.path("units").isNumber() ? line.path("units").asLong() : null));
        }
        return settings;
    }

    private <T> T get(URI server, String target, Reading<T> reading) throws IOException {
        try (InputStream body = Http.open(server.resolve(target), trust, Map.of())) {
            return reading.from(body);
        } catch (IOException | JacksonException e) {
            throw new IOException(
                    "Can't read %s: GET %s: %s".formatted(name, server.resolve(target), e.getMessage()), e);
        }
    }
}
