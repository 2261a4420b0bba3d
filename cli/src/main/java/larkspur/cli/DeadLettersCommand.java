package larkspur.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "dead-letters",
        description = "Inspect, replay, cancel and dismiss parked orders.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {Resolution.Replay.class, Resolution.Cancel.class, Resolution.Dismiss.class})
final class DeadLettersCommand {
    private static final int PAGE = 100;
    private static final int MOST_LISTED = 100_000;

    @Command(name = "list", description = "List dead letters.")
    void list(
            @Mixin OperatorOptions operator,
            @Mixin Selection.Filter filter,
            @Option(
                            names = "--limit",
                            defaultValue = "100",
                            paramLabel = "N",
                            description = "Default: ${DEFAULT-VALUE}.")
                    int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR", description = "Go on from where an earlier list ended.")
                    @Nullable
                    String cursor)
            throws InterruptedException {
        if (limit < 1 || limit > MOST_LISTED) {
            throw operator.refusal("--limit must be 1 to " + MOST_LISTED + "; go on from there with --cursor");
        }
        Api api = operator.api();
        ObjectNode result = Json.MAPPER.createObjectNode();
        ArrayNode letters = result.putArray("dead_letters");
        ArrayNode unanswered = result.putArray("unanswered_shards");
        String next = Objects.requireNonNullElse(cursor, "");
        do {
            JsonNode page = api.get("/v1/dead-letters?limit=%s&cursor=%s&%s"
                    .formatted(Math.min(PAGE, limit - letters.size()), Api.escape(next), filter.query()));
            page.path("dead_letters").forEach(letters::add);
            page.path("unanswered_shards").forEach(unanswered::add);
            result.set("next_cursor", page.path("next_cursor"));
            next = page.path("next_cursor").stringValueOpt().orElse("");
        } while (!next.isEmpty() && letters.size() < limit);

        operator.print(result, out -> {
            if (letters.isEmpty()) {
                out.println(filter.noMatch());
            } else {
                Table.of(letters, "id", "reason", "parked_at", "error").print(out);
            }
            printUnanswered(result, out);
            if (result.hasNonNull("next_cursor")) {
                out.println("There may be more: add --cursor=" + Table.text(result.path("next_cursor")));
            }
        });
    }

    @Command(name = "causes", description = "Count dead letters by service and reason.")
    void causes(@Mixin OperatorOptions operator, @Mixin Selection.Filter filter) throws InterruptedException {
        JsonNode result = operator.api().get("/v1/dead-letters/causes?" + filter.query());
        operator.print(result, out -> printCauses(result, filter, out));
    }

    @Command(name = "show", description = "Show a dead letter and its order.")
    void show(@Mixin OperatorOptions operator, @Mixin Selection.OneOrder one) throws InterruptedException {
        String orderPath = one.path(operator)
                .orElseThrow(() -> operator.refusal("Give a dead letter's ID, or --customer and --order"));
        JsonNode result = one.letter != null
                ? operator.api().get(Selection.OneOrder.letterPath(one.letter))
                : withItsLetter(operator.api().get(orderPath), operator.api());
        operator.print(result, out -> {
            if (result.hasNonNull("dead_letter")) {
                Table.printFields(result.path("dead_letter"), out, "id", "service", "reason", "parked_at", "error");
            } else {
                out.println("Nothing is parked for this order.");
            }
            JsonNode order = result.path("order");
            out.println();
            Table.printFields(
                    order,
                    out,
                    "id",
                    "customer",
                    "status",
                    "step",
                    "attempt",
                    "replays",
                    "hold",
                    "charge",
                    "total",
                    "currency",
                    "accepted_at");
            out.println();
            Table.of(order.path("history"), "at", "step", "outcome").print(out);
        });
    }

    @Command(name = "jobs", description = "List bulk jobs, newest first.")
    void jobs(@Mixin OperatorOptions operator) throws InterruptedException {
        JsonNode jobs = Job.list(operator.api());
        operator.print(jobs, out -> {
            Table.of(jobs.path("jobs"), "id", "state", "started_at", "matched", "done", "awaiting", "refused", "filter")
                    .print(out);
            printUnanswered(jobs, out);
        });
    }

    @Command(name = "stop", description = "Stop a bulk job. Orders that it has already taken go on.")
    void stop(
            @Mixin OperatorOptions operator,
            @Parameters(paramLabel = "JOB", converter = Selection.Word.class, description = "As `jobs` shows it.")
                    String id)
            throws InterruptedException {
        var job = new Job(operator.api().post(Job.path(id) + "/stop", ""));
        operator.print(job.json(), out -> out.println(job.describe()));
    }

    static void printCauses(JsonNode counted, Selection.Filter filter, PrintWriter out) {
        if (counted.path("causes").isEmpty()) {
            out.println(filter.noMatch());
        } else {
            Table.of(counted.path("causes"), "service", "reason", "count").print(out);
        }
        printUnanswered(counted, out);
    }

    private static void printUnanswered(JsonNode list, PrintWriter out) {
        if (!list.path("unanswered_shards").isEmpty()) {
            out.println("These shards did not answer: "
                    + Table.few(list.path("unanswered_shards").valueStream()) + ". The list is incomplete.");
        }
    }

    private static JsonNode withItsLetter(JsonNode order, Api api) throws InterruptedException {
        return lettersOf(order, api).stream()
                .findFirst()
                .orElseGet(() ->
                        Json.MAPPER.createObjectNode().putNull("dead_letter").set("order", order));
    }

    /** Each comes with the order, as it was just after the letter was read. */
    static List<JsonNode> lettersOf(JsonNode order, Api api) throws InterruptedException {
        List<JsonNode> letters = new ArrayList<>();
        for (String service : List.of("payment", "stock", "shipping", "intake")) {
            String id = String.join(
                    "~",
                    service,
                    order.path("customer").asString(),
                    order.path("id").asString());
            api.find(Selection.OneOrder.letterPath(id)).ifPresent(letters::add);
        }
        return letters;
    }
}
