package larkspur.simulation;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Operators who don't talk to each other, and replay, cancel and dismiss while the faults go on. */
final class Operators {
    static final String DEAD_LETTERS = "/v1/dead-letters?limit=100";
    static final String NO_CARD = "what its authorize must say has been lost";

    private static final Set<Fault> PROCESSING_FAULTS =
            Set.of(Fault.BROKEN_PROXY, Fault.POISONED_BUILD, Fault.POISONED_RULES);

    private final World world;
    private final Loop loop;
    private final Dice dice;
    private final Story story;
    private final Clients clients;
    private final double givingUpShare;
    private final Duration longestRest;
    private boolean working = true;

    Operators(World world) {
        this.world = world;
        this.loop = world.simulation.loop();
        this.dice = world.dice();
        this.story = world.story;
        this.clients = world.clients;
        this.givingUpShare = dice.oneOf(0.0, 0.15, 0.5);
        this.longestRest = Duration.ofMillis(dice.oneOf(200, 1000, 5000));
    }

    void start() {
        loop.schedule(dice.upTo(longestRest), () -> {
            if (working) {
                act();
                start();
            }
        });
    }

    void stop() {
        working = false;
    }

    /** A rule that throws only parks its event, and a replay may then hide the bug. So each letter must have a cause. */
    static void requireExplained(JsonNode letter, World world) {
        String error = letter.get("error").asString();
        boolean blamesTheRules =
                letter.get("reason").asString().equals("processing_error") || error.contains("Exception");
        // A recovery that files a letter anew keeps its reason, but not its error.
        boolean refiled = (error.startsWith("it was unfinished") || error.startsWith("capture has no known outcome"))
                && !Collections.disjoint(world.plan.faults(), PROCESSING_FAULTS);
        boolean explained = refiled || error.contains("a drill") || error.endsWith("was answered 400");
        // A later recovery may have filed this one anew too.
        explained |= (error.startsWith(NO_CARD) || error.startsWith("it was unfinished"))
                && blamesTheRules
                && mayHaveLostItsCard(world, orderOf(letter));
        if (blamesTheRules && !explained) {
            throw new AssertionError("No fault explains the dead letter " + letter);
        }
    }

    /** Its shopper gave another card after a copy that was then put back. The first card is never used again. */
    static boolean mayHaveLostItsCard(World world, SeenOrder order) {
        return world.clients.history().stream()
                .filter(exchange -> exchange.getRead().hasCard()
                        && exchange.getHttpStatus() / 100 != 4
                        && exchange.getRead().getOrderId().equals(order.getId()))
                .anyMatch(card -> world.backups.forks().all().stream()
                        .anyMatch(fork -> fork.kind() != Fork.Kind.TWIN
                                && card.getSentMicros() < fork.startMicros()
                                && fork.copyMicros() < card.getAnsweredMicros()));
    }

    private void act() {
        List<SeenOrder> orders = clients.orders();
        switch (dice.below(6)) {
            case 0 -> startJob();
            case 1 -> {
                if (!orders.isEmpty()) {
                    race(dice.pick(orders), dice.oneOf("cancel", "cancel", "dismiss"));
                }
            }
            default -> clients.operate("GET", DEAD_LETTERS, "", this::workThrough);
        }
    }

    private void workThrough(@Nullable JsonNode page) {
        if (page == null) {
            return;
        }
        for (JsonNode letter : page.get("dead_letters")) {
            requireExplained(letter, world);
            story.count(
                    "dead letters seen: " + letter.get("service").asString() + " "
                            + letter.get("reason").asString()
                            + (letter.get("error").asString().startsWith("not tried") ? ", behind a closed gate" : ""),
                    1);
            if (dice.chance(0.4)) {
                race(orderOf(letter), givingUp(letter.get("reason").asString()));
            }
        }
    }

    /** Recovery parks both open orders and confirmed orders' captures. */
    private String givingUp(String reason) {
        return switch (reason) {
            case "provider_refused" -> "dismiss";
            case "restored" -> dice.oneOf("cancel", "dismiss");
            default -> "cancel";
        };
    }

    static SeenOrder orderOf(JsonNode letter) {
        return SeenOrder.newBuilder()
                .setCustomer(letter.get("customer").asString())
                .setId(letter.get("order").asString())
                .build();
    }

    /** Each of a few operators either replays the order or gives it up with this verb. */
    private void race(SeenOrder order, String givingUp) {
        for (int request = dice.between(1, 3); request > 0; request--) {
            later(() -> clients.intervene(dice.chance(givingUpShare) ? givingUp : "replay", order));
        }
    }

    private void startJob() {
        String path = dice.chance(givingUpShare)
                ? dice.oneOf("/v1/cancellations", "/v1/cancellations", "/v1/dismissals")
                : "/v1/replays";
        String filter = dice.chance(0.6) ? "{}" : "{\"service\":\"" + dice.pick(Plan.SERVICES) + "\"}";
        story.tell("an operator posts " + filter + " to " + path);
        clients.operate("POST", path, filter, job -> {
            if (job != null) {
                story.count(
                        "jobs in " + path + " that matched",
                        Math.min(1, job.get("matched").asLong()));
                if (dice.chance(0.2)) {
                    later(() ->
                            clients.operate("POST", path + "/" + job.get("id").asString() + "/stop", "", _ -> {}));
                }
            }
        });
    }

    private void later(Runnable request) {
        loop.schedule(dice.millis(0.1, 500), () -> {
            if (working) {
                request.run();
            }
        });
    }
}
