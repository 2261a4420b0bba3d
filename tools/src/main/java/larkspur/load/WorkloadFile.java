package larkspur.load;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import larkspur.load.Workload.Action;
import larkspur.load.Workload.Mark;
import larkspur.load.Workload.Simulator;
import larkspur.load.Workload.Step;
import larkspur.load.v1.Contents;
import larkspur.simulators.ControlCheck;
import larkspur.simulators.Provider;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads a workload, built in or from a file, and checks all of it before anything is sent. */
final class WorkloadFile {
    static final List<String> BUILT_IN = List.of(
            "flash",
            "plain",
            "flash-etag",
            "shop",
            "after-sales",
            "olist",
            "checkout",
            "payment-refusing",
            "payment-hanging",
            "fragile-return",
            "long-outage",
            "poison",
            "steady",
            "partial-trouble");

    private static final String ROOT = "plain";
    private static final int VERSION = 1;
    private static final int LONGEST_FILE_BYTES = 1 << 20;
    private static final int MOST_RATE = 1_000_000;
    private static final Duration LONGEST_RUN = Duration.ofDays(1);
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private WorkloadFile() {}

    /** A rate or a duration that is given replaces the workload's own, and steps join its timeline. */
    static Workload read(String nameOrFile, @Nullable Double rate, @Nullable Duration duration, List<RateStep> steps) {
        if (!BUILT_IN.contains(nameOrFile) && !Files.exists(Path.of(nameOrFile))) {
            throw new LoadException("No workload '%s': it is not a file, and the built-in ones are %s"
                    .formatted(nameOrFile, String.join(", ", BUILT_IN)));
        }
        try {
            ObjectNode json = inherit(nameOrFile);
            if (rate != null) {
                json.put("rate", rate);
            }
            if (duration != null) {
                json.put("duration", duration.toMillis() + "ms");
            }
            if (!steps.isEmpty()) {
                List<Field> own = new Field("", json).get("timeline").list();
                ArrayNode timeline = json.putArray("timeline");
                own.forEach(step -> timeline.add(step.json()));
                steps.forEach(step -> timeline.addObject()
                        .put("at", step.at().toMillis() + "ms")
                        .put("rate", step.rate()));
            }
            String name = String.valueOf(Path.of(nameOrFile).getFileName()).replaceFirst("\\.json$", "");
            return check(name, new Field("", json));
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            // The parser's advice is for programmers.
            String cause = e.getOriginalMessage().replaceFirst(": enable `.*", "");
            throw new LoadException("Workload %s is not valid JSON%s: %s".formatted(nameOrFile, line, cause), e);
        } catch (IOException e) {
            throw new LoadException("Can't read workload " + nameOrFile + ": " + e, e);
        } catch (LoadException e) {
            throw new LoadException("Workload " + nameOrFile + ": " + e.getMessage(), e);
        }
    }

    private static ObjectNode inherit(String nameOrFile) throws IOException {
        Field file = new Field("", JSON.readTree(bytes(nameOrFile)));
        if (!file.present()) {
            throw file.refusal("is empty");
        }
        ObjectNode own = (ObjectNode) file.object();
        Field version = file.get("version");
        if (version.present() && version.json().asDouble(0) != VERSION) {
            throw version.expected(VERSION + ", the only one that this build reads");
        }
        if (nameOrFile.equals(ROOT)) {
            return own;
        }
        Field extended = file.get("extends");
        String base = extended.present() ? extended.json().asString("") : ROOT;
        if (!BUILT_IN.contains(base)) {
            throw extended.expected("one of " + String.join(", ", BUILT_IN));
        }
        return overlay(inherit(base).without("description"), own.without("extends"));
    }

    private static byte[] bytes(String nameOrFile) throws IOException {
        try (InputStream in = BUILT_IN.contains(nameOrFile)
                ? Objects.requireNonNull(WorkloadFile.class.getResourceAsStream("workloads/" + nameOrFile + ".json"))
                : Files.newInputStream(Path.of(nameOrFile))) {
            byte[] bytes = in.readNBytes(LONGEST_FILE_BYTES + 1);
            if (bytes.length > LONGEST_FILE_BYTES) {
                throw new LoadException("the file is over the limit of 1 MiB");
            }
            return bytes;
        }
    }

    /** Objects merge field by field. Anything else, lists too, replaces what it inherits. */
    private static ObjectNode overlay(ObjectNode base, ObjectNode own) {
        own.forEachEntry((name, value) -> base.set(
                name,
                base.get(name) instanceof ObjectNode under && value instanceof ObjectNode over
                        ? overlay(under, over)
                        : value));
        return base;
    }

    private static Workload check(String name, Field file) {
        file.only(
                "version",
                "extends",
                "description",
                "rate",
                "duration",
                "customers",
                "skus",
                "line_weights",
                "marketplace",
                "duplicate_share",
                "cancelled_share",
                "refunded_share",
                "shipped_share",
                "erased_share",
                "challenged_share",
                "shortage_share",
                "returned_share",
                "declined_share",
                "undeliverable_share",
                "reads",
                "latency_ms",
                "waits",
                "marks",
                "timeline");
        double rate = file.get("rate").number(0.01, MOST_RATE);
        Duration duration = file.get("duration").duration();
        if (duration.toMillis() == 0 || duration.compareTo(LONGEST_RUN) > 0) {
            throw file.get("duration").expected("from 1ms to 24h");
        }
        double declined = file.get("declined_share").share();
        double undeliverable = file.get("undeliverable_share").share();
        if (declined + undeliverable > 1) {
            throw file.get("undeliverable_share").refusal("and declined_share add up to more than 1");
        }
        return new Workload(
                name,
                file.json().toString(),
                rate,
                duration,
                customers(file.get("customers")),
                skus(file.get("skus")),
                lineWeights(file.get("line_weights")),
                file.get("marketplace").flag(),
                file.get("duplicate_share").share(),
                file.get("cancelled_share").share(),
                file.get("refunded_share").share(),
                file.get("shipped_share").share(),
                file.get("erased_share").share(),
                file.get("challenged_share").share(),
                file.get("shortage_share").share(),
                file.get("returned_share").share(),
                declined,
                undeliverable,
                reads(file.get("reads")),
                file.get("latency_ms").present() ? file.get("latency_ms").object() : JSON.createObjectNode(),
                file.get("waits").list().stream().map(WorkloadFile::waitIn).toList(),
                file.get("marks").list().stream().map(WorkloadFile::mark).toList(),
                file.get("timeline").list().stream()
                        .map(step -> new Step(time(step.get("at"), duration), action(step, rate)))
                        .sorted(Comparator.comparing(Step::at))
                        .toList());
    }

    private static Workload.Customers customers(Field field) {
        field.only("count", "zipf", "hot_accounts", "hot_share");
        double hotShare = field.get("hot_share").share();
        return new Workload.Customers(
                field.get("count").whole(1, 2_000_000_000),
                field.get("zipf").number(0, 10),
                field.get("hot_accounts").whole(hotShare > 0 ? 1 : 0, 1_000_000),
                hotShare);
    }

    private static Workload.Skus skus(Field field) {
        field.only("count", "zipf", "on_sale", "sale_share", "selling_out");
        double saleShare = field.get("sale_share").share();
        int onSale = field.get("on_sale").whole(saleShare > 0 ? 1 : 0, 1_000);
        return new Workload.Skus(
                field.get("count").whole(1, 2_000_000_000),
                field.get("zipf").number(0, 10),
                onSale,
                saleShare,
                field.get("selling_out").whole(0, onSale));
    }

    private static List<Double> lineWeights(Field field) {
        List<Double> weights =
                field.list().stream().map(weight -> weight.number(0, 1e9)).toList();
        if (weights.size() > 1000 || weights.stream().allMatch(weight -> weight == 0)) {
            throw field.refusal("must hold 1 to 1000 weights, not all 0");
        }
        return weights;
    }

    private static Workload.Reads reads(Field field) {
        field.only("per_order", "list_share", "other_node_share", "etag_share");
        return new Workload.Reads(
                field.get("per_order").whole(0, 100),
                field.get("list_share").share(),
                field.get("other_node_share").share(),
                field.get("etag_share").share());
    }

    private static Workload.Wait waitIn(Field field) {
        field.only(
                "share",
                "name",
                "before",
                "timeout",
                "together",
                "then",
                "passed_share",
                "passed_within",
                "amended_share");
        Contents.Wait terms = Contents.Wait.newBuilder()
                .setName(oneOf(
                        field.get("name"), "[a-z0-9][a-z0-9_-]{0,31}", "a name of small letters, digits and hyphens"))
                .setBefore(oneOf(
                        field.get("before"), "payment|stock|shipping|confirm", "payment, stock, shipping or confirm"))
                .setTimeoutMillis(field.get("timeout").duration().toMillis())
                .setThen(oneOf(field.get("then"), "pass|cancel", "pass or cancel"))
                .build();
        boolean isPassed = field.get("passed_share").present();
        Field amended = field.get("amended_share");
        double amendedShare = amended.present() ? amended.share() : 0;
        if (amendedShare > 0 && terms.getBefore().equals("confirm")) {
            throw amended.refusal("must be 0 for a wait before confirm, which can't amend its order");
        }
        return new Workload.Wait(
                field.get("share").share(),
                terms,
                field.get("together").present() && field.get("together").flag(),
                isPassed ? field.get("passed_share").share() : 0,
                isPassed ? field.get("passed_within").duration() : Duration.ZERO,
                amendedShare);
    }

    private static String oneOf(Field field, String pattern, String expected) {
        String word = field.json().asString("").strip().toLowerCase(Locale.ROOT);
        if (!word.matches(pattern)) {
            throw field.expected(expected);
        }
        return word;
    }

    private static Mark mark(Field field) {
        field.only("share", "order", "token_prefix", "sku_prefix", "customer", "basket_bytes");
        boolean single = field.get("order").present();
        if (single == field.get("share").present()) {
            throw field.refusal("must have either share or order");
        }
        if (Stream.of("token_prefix", "sku_prefix", "customer", "basket_bytes")
                .noneMatch(name -> field.get(name).present())) {
            throw field.refusal("must have token_prefix, sku_prefix, customer or basket_bytes");
        }
        Field bytes = field.get("basket_bytes");
        return new Mark(
                single ? 0 : field.get("share").share(),
                single ? field.get("order").whole(1, Integer.MAX_VALUE) : 0,
                field.get("token_prefix").word(32),
                field.get("sku_prefix").word(32),
                field.get("customer").word(64),
                bytes.present() ? bytes.whole(LargeBaskets.LEAST_BYTES, LargeBaskets.MOST_BYTES) : 0);
    }

    private static Duration time(Field field, Duration duration) {
        Duration at = field.isPercentage()
                ? Duration.ofMillis(Math.round(duration.toMillis() * field.percentage(1)))
                : field.duration();
        if (at.compareTo(duration) > 0) {
            throw field.refusal(
                    "is %s, after the run's end at %s s. Lengthen the run, or give a share of it like \"50%%\""
                            .formatted(field.json(), duration.toMillis() / 1000.0));
        }
        return at;
    }

    private static Action action(Field step, double firstRate) {
        step.only("at", "rate", "provider", "faults", "settings", "replay");
        List<String> verbs = Stream.of("rate", "faults", "settings", "replay")
                .filter(name -> step.get(name).present())
                .toList();
        if (verbs.size() != 1) {
            throw step.refusal("must have exactly one of rate, faults, settings and replay");
        }
        Field value = step.get(verbs.getFirst());
        return switch (verbs.getFirst()) {
            case "rate" ->
                new Workload.SetRate(
                        value.isPercentage()
                                ? firstRate * value.percentage(MOST_RATE / firstRate)
                                : value.number(0, MOST_RATE));
            case "faults" -> faults(provider(step.get("provider")), value);
            case "settings" -> {
                value.requireNo(ControlCheck.mistakeInSettings(value.object()));
                yield new Workload.SetSettings(provider(step.get("provider")), value.json());
            }
            default -> new Workload.Replay(value.only("service", "reason").json());
        };
    }

    /** A simulator takes a share only as a number. */
    private static Action faults(Simulator provider, Field field) {
        ArrayNode rules = JSON.createArrayNode();
        for (Field rule : field.list()) {
            ObjectNode copy = rules.addObject().setAll((ObjectNode) rule.object());
            if (rule.get("share").present()) {
                copy.put("share", rule.get("share").share());
            }
        }
        field.requireNo(ControlCheck.mistakeInFaults(Provider.valueOf(provider.name()), rules));
        return new Workload.SetFaults(provider, rules);
    }

    private static Simulator provider(Field field) {
        return Stream.of(Simulator.values())
                .filter(provider ->
                        provider.word().equalsIgnoreCase(field.json().asString("")))
                .findFirst()
                .orElseThrow(() -> field.expected("\"payment\" or \"warehouse\""));
    }
}
