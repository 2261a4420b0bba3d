package larkspur.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "recover",
        sortOptions = false,
        description = {
            "Reconcile closed shards with the providers, and open them.",
            "Unfinished orders are parked, and are charged only if they are replayed, which it offers to do.",
            "It needs both providers. With no shard closed and no fence lost, it changes nothing."
        })
final class RecoverCommand implements Callable<Integer> {
    private static final String PATH = "/v1/recovery";
    private static final Duration POLL = Duration.ofMillis(250);

    /** Without any progress. It outlasts an election, and several of a provider's time-outs. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Likewise, while all shards are open and only ask the providers whether they are right to be. */
    private static final Duration PATIENCE_WHILE_OPEN = Duration.ofSeconds(5);

    /** Likewise, while open shards look some orders up again. They do so every 5 s, and one garbled answer is no failure. */
    private static final Duration PATIENCE_WITH_LOOK_UPS = Duration.ofSeconds(18);

    @Option(
            names = "--take-over",
            description =
                    "Shut out another copy of the cluster that is still calling the providers. Its shards will close.")
    private boolean takeOver;

    @Option(
            names = "--forget-lost-orders",
            description =
                    "Go on although a provider has deleted calls since the backup, or a region is gone. Orders that only those calls name are"
                            + " lost, and their keys can be charged again.")
    private boolean forgetLostOrders;

    @Option(
            names = "--accept-loss",
            description =
                    "Go on although the backup lacks orders that are not from its last seconds, as when its store is an old copy.")
    private boolean acceptLoss;

    @Option(
            names = "--replay",
            negatable = true,
            description =
                    "Replay the orders that recovery has parked, which charges them. Without either form it asks at a terminal, and otherwise leaves them parked.")
    private @Nullable Boolean replay;

    @Option(
            names = "--all-regions-listed",
            description =
                    "Your word that payment-url and warehouse-url list every region since the backup. A backup from before cluster version 6 needs it.")
    private boolean allRegionsListed;

    @Option(
            names = "--search-all-regions",
            description =
                    "Look for each order so far at every listed region. Use it once if the regions changed before cluster version 5.")
    private boolean searchAllRegions;

    @Mixin
    private OperatorOptions operator;

    private final Map<Integer, JsonNode> firstSeen = new HashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Api api = operator.api();
        note(api.get(PATH));
        boolean needed = new FenceStatus(StatusCommand.read(api)).needsRecovery() || searchAllRegions;
        RecoveryProgress after = follow(api, needed);
        RecoveryOutcome outcome = new RecoveryOutcome(firstSeen, after);
        boolean nothingToDo = !needed && outcome.recovered().isEmpty() && after.isOnlyChecking();
        operator.printForPeople(out -> outcome.print(out, nothingToDo && !Boolean.TRUE.equals(replay)));
        ObjectNode json = outcome.json();
        if (after.isDone()) {
            offerReplay(api, json);
        }
        operator.print(json, _ -> {});
        if (!nothingToDo) {
            after.whatIsLeft().ifPresent(left -> {
                throw new Failure(left);
            });
        }
        return ExitCode.OK;
    }

    /** Also for orders that an earlier run has left parked. */
    private void offerReplay(Api api, ObjectNode json) throws IOException, InterruptedException {
        RestoredOrders parked = RestoredOrders.find(api);
        json.put("parked", parked.count()).put("replayed", 0);
        if (parked.count() == 0) {
            return;
        }
        parked.explain(operator.aside());
        if (replay != null ? replay : Prompt.agreesAtTerminal(operator.aside(), "Replay them now?")) {
            long replayed = parked.replay(api, operator.aside());
            json.put("replayed", replayed);
            operator.printForPeople(out -> out.printf("Orders replayed: %,d%n", replayed));
        } else {
            operator.printForPeople(out -> out.printf(
                    "Orders that stay parked until you run this again with --replay: %,d%n", parked.count()));
        }
    }

    private RecoveryProgress note(JsonNode answer) {
        RecoveryProgress progress = new RecoveryProgress(answer);
        progress.shards().forEach(shard -> firstSeen.putIfAbsent(FenceStatus.shard(shard), shard));
        return progress;
    }

    /** Returns when no shard is at work any more, or none has made progress for too long. */
    private RecoveryProgress follow(Api api, boolean needed) throws InterruptedException {
        ObjectNode asked = Json.MAPPER
                .createObjectNode()
                .put("take_over", takeOver)
                .put("forget_lost_orders", forgetLostOrders)
                .put("all_regions_listed", allRegionsListed)
                .put("search_all_regions", searchAllRegions)
                .put("accept_loss", acceptLoss);
        // Only what is asked for is sent, since a node of release 0.5.0 refuses a field that it does not know.
        String options = asked.removeIf(option -> !option.asBoolean()).toString();
        Set<Integer> started = new HashSet<>();
        RecoveryProgress now = note(api.post(PATH, options));
        started.addAll(now.answered());
        String shown = "";
        var patience = new Deadline(PATIENCE);
        while (true) {
            Thread.sleep(POLL);
            // A shard may have missed the start, and a restart of all its nodes ends its recovery.
            if (now.hasIdleClosedShards() || !started.containsAll(now.answered())) {
                started.addAll(note(api.post(PATH, options)).answered());
            }
            now = note(api.get(PATH));
            boolean retrying = now.isDone() && now.hasUndecidedOrders();
            if (now.hasEnded() && !retrying && started.containsAll(now.answered())) {
                return now;
            }
            String summary = now.summary(new RecoveryOutcome(firstSeen, now).recovered());
            if (!summary.equals(shown)) {
                shown = summary;
                operator.aside().println(shown);
                patience = new Deadline(
                        retrying
                                ? PATIENCE_WITH_LOOK_UPS
                                : !needed && now.isOnlyChecking() ? PATIENCE_WHILE_OPEN : PATIENCE);
            } else if (patience.hasPassed()) {
                return now;
            }
        }
    }
}
