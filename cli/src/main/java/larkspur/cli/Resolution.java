package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Replays, cancels or dismisses one order, or previews, confirms and follows a job that does so for many. */
abstract sealed class Resolution implements Callable<Integer> {
    @Command(name = "replay", description = "Resume one parked order, those that match a filter, or all.")
    static final class Replay extends Resolution {
        @Option(
                names = "--payment-token",
                paramLabel = "TOKEN",
                description = "Authorize one order whose capture has failed with this new token.")
        private @Nullable String paymentToken;

        Replay() {
            super(
                    "replay",
                    Job.REPLAYS,
                    "they are being cancelled or dismissed, or have a failed capture that the filter leaves out, or else the nodes' logs say why",
                    true);
        }

        @Override
        ObjectNode body() {
            return paymentToken == null ? super.body() : super.body().put("payment_token", paymentToken);
        }

        /** A failed capture may have been settled by other means. */
        @Override
        Optional<String> harmTo(JsonNode letter, JsonNode order) {
            return Optional.of("charge the card for")
                    .filter(_ -> letter.path("service").asString().equals("payment")
                            && (order.path("charge").asString().equals("failed") || isRestored(letter, order)));
        }
    }

    @Command(name = "cancel", description = "Cancel stuck orders and undo their work. This can't be taken back.")
    static final class Cancel extends Resolution {
        Cancel() {
            super(
                    "cancel",
                    Job.CANCELLATIONS,
                    "only a stuck order can be cancelled. Mend the cause that the list gives, and then replay them",
                    false);
        }
    }

    @Command(name = "dismiss", description = "Drop refused captures and undos that you have settled with the provider.")
    static final class Dismiss extends Resolution {
        Dismiss() {
            super(
                    "dismiss",
                    Job.DISMISSALS,
                    "only a final order's refused capture or undo can be dismissed, and only if all of the order's dead letters matched",
                    false);
        }

        @Override
        Optional<String> harmTo(JsonNode letter, JsonNode order) {
            return Optional.of("give up")
                    .filter(_ ->
                            letter.path("reason").asString().equals("provider_refused") || isRestored(letter, order));
        }
    }

    @Mixin
    private OperatorOptions operator;

    @Mixin
    private Selection.OneOrder one;

    @Mixin
    private Selection.Filter filter;

    @Option(names = "--all", description = "Every dead letter.")
    private boolean all;

    @Option(names = "--dry-run", description = "Only show what matches.")
    private boolean dryRun;

    @Option(
            names = {"-y", "--yes"},
            description = "Don't ask before acting on many.")
    private boolean yes;

    private final String verb;
    private final String jobs;
    private final String whyRefused;
    private final boolean allByDefault;

    private Resolution(String verb, String jobs, String whyRefused, boolean allByDefault) {
        this.verb = verb;
        this.jobs = jobs;
        this.whyRefused = whyRefused;
        this.allByDefault = allByDefault;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean many = all || !filter.fields().isEmpty();
        Optional<String> order = one.path(operator);
        if (order.isPresent() == many && (many || !allByDefault)) {
            throw operator.refusal("Say what to " + verb + ": either one order, or --service, --reason or --all");
        }
        if (order.isEmpty() && !body().isEmpty()) {
            throw operator.refusal("--payment-token belongs to one order, so name that order");
        }
        return order.isPresent() ? resolveOne(order.get()) : resolveMany();
    }

    /** Whether the letter is of a capture that recovery has parked, whose order then shows the letter's reason. */
    private static boolean isRestored(JsonNode letter, JsonNode order) {
        return order.path("charge").asString().equals("charging")
                && letter.path("reason").equals(order.path("reason"));
    }

    /** Of the request for one order. */
    ObjectNode body() {
        return Json.MAPPER.createObjectNode();
    }

    /** What this would do to a letter, if an operator must have asked for that. */
    Optional<String> harmTo(JsonNode letter, JsonNode order) {
        return Optional.empty();
    }

    /** The cluster acts on an order as a whole, and whoever names one letter may not know of the others. */
    private void checkOtherLetters(List<JsonNode> letters) {
        for (JsonNode found : letters) {
            JsonNode letter = found.path("dead_letter");
            if (letter.path("id").asString().equals(one.letter)) {
                continue;
            }
            String other = "%s (%s)"
                    .formatted(
                            Table.text(letter.path("id")),
                            Table.text(letter.path(letter.hasNonNull("error") ? "error" : "reason")));
            Optional<String> harm = harmTo(letter, found.path("order"));
            if (one.letter != null && harm.isPresent()) {
                throw new Failure(
                        "nothing was done, since that would also %s %s. To %s all of the order's dead letters, name it by --customer and --order"
                                .formatted(harm.get(), other, verb));
            }
            operator.aside().printf("The order has the dead letter %s.%n", other);
        }
    }

    private int resolveOne(String path) throws InterruptedException {
        Api api = operator.api();
        List<JsonNode> letters = DeadLettersCommand.lettersOf(api.get(path), api);
        checkOtherLetters(letters);
        ObjectNode body = body();
        List<JsonNode> numbers =
                letters.stream().map(found -> found.at("/dead_letter/number")).toList();
        // A cancellation ends the order whatever is parked, and a cluster before version 6 shows no numbers.
        if (!(this instanceof Cancel) && !numbers.isEmpty() && numbers.stream().allMatch(JsonNode::isNumber)) {
            body.putArray("dead_letters").addAll(numbers);
        }
        JsonNode order = dryRun ? api.get(path) : api.post(path + "/" + verb, body.isEmpty() ? "" : body.toString());
        operator.print(
                order,
                out -> Table.printFields(order, out, "id", "customer", "status", "step", "replays", "hold", "charge"));
        return ExitCode.OK;
    }

    private int resolveMany() throws IOException, InterruptedException {
        Api api = operator.api();
        PrintWriter aside = operator.aside();
        ObjectNode body = Json.MAPPER.valueToTree(filter.fields());
        JsonNode preview = api.dryRun(jobs, body.toString());
        long matched = preview.path("matched").asLong();
        if (dryRun || matched == 0) {
            operator.print(preview, out -> DeadLettersCommand.printCauses(preview, filter, out));
            return ExitCode.OK;
        }
        DeadLettersCommand.printCauses(preview, filter, aside);
        if (!yes) {
            operator.confirm("%,d matched. Go on and %s? [y/N]".formatted(matched, verb), "y|yes");
        }

        // More may have been parked while the operator thought about it, and the preview's token leaves those out.
        Job ended = Job.run(api, jobs, body.set("preview", preview.path("preview")), aside);
        operator.print(ended.json(), out -> out.println(ended.describe()));
        if (jobs.equals(Job.REPLAYS)) {
            aside.println(
                    "The job has only set its orders going. Any whose provider still fails will be parked again.");
            HealthStatus.read(api).printAboutProviders(aside);
        }
        if (ended.refused() > 0) {
            aside.printf("The refused ones stay in `larkspur dead-letters list`: %s.%n", whyRefused);
        }
        return ended.succeeded() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
