package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;

/**
 * Goes on with a run that has been judged, since {@code verify} knows no key that expires. The window is cut to seconds, and
 * shoppers repeat their keys through storms and perhaps a restore.
 */
final class ExpiringKeys {
    private final World world;
    private final Dice dice;
    private final Duration window;
    private final List<String> failures = new ArrayList<>();

    ExpiringKeys(World world) {
        this.world = world;
        this.dice = world.dice();
        this.window = Duration.ofSeconds(dice.oneOf(2, 5, 15));
    }

    /** Returns what is broken, in words. */
    List<String> play() {
        int judged = world.clients.history().size();
        world.fleet.setKeyWindow(window);
        storm();
        Backups.CopyWithMembers copy = world.backups.takeWithMembers();
        storm();
        if (dice.chance(0.5)) {
            world.backups.restore(copy);
        }
        world.awaitRecovery();
        shop(Duration.ofSeconds(5));
        world.simulation.runFor(Duration.ofSeconds(20));
        judgeAnswers(judged);
        judgeCharges();
        new Evidence(world.clients.history(), List.of(), world.providers.calls()).tellFirst(failures, world.story);
        return failures;
    }

    private void storm() {
        Duration time = dice.millis(5000, 20_000);
        shop(time);
        Run.storm(world, new FaultSchedule(world, world.plan, LostDisks.none(world.fleet)), time);
        world.simulation.runFor(dice.millis(1000, 20_000));
    }

    private void shop(Duration time) {
        Map<String, Exchange> firsts = new LinkedHashMap<>();
        placings().forEach(placing -> firsts.putIfAbsent(keyOf(placing), placing));
        List<Exchange.Builder> orders = new ArrayList<>();
        firsts.values()
                .forEach(first -> orders.add(
                        Exchange.newBuilder().setCustomer(first.getCustomer()).setPlace(first.getPlace())));
        orders.removeIf(_ -> dice.chance(0.5));
        for (int order = 0; order < 6; order++) {
            world.simulation
                    .loop()
                    .schedule(
                            dice.upTo(time),
                            () -> world.clients.shop(
                                    world.shoppers.newOrder(dice.pick(world.shoppers.customers())), _ -> {}));
        }
        orders.forEach(
                order -> world.simulation.loop().schedule(dice.upTo(time), () -> world.clients.shop(order, _ -> {})));
    }

    private void judgeAnswers(int judged) {
        Forks forks = world.backups.forks();
        long fromMicros = world.clients.history().get(judged).getSentMicros();
        Map<String, Long> firstSentMicros = new HashMap<>();
        Map<String, String> orders = new HashMap<>();
        for (Exchange placing : placings()) {
            String key = keyOf(placing);
            long ageMicros =
                    placing.getAnsweredMicros() - firstSentMicros.computeIfAbsent(key, _ -> placing.getSentMicros());
            boolean forgotten = placing.getProblem().equals("key_expired");
            world.story.count("keys refused as expired", forgotten ? 1 : 0);
            if (placing.getOrdersCount() > 0 && forks.isCurrent(placing) && !forks.isUnknownToATwin(placing)) {
                String order = placing.getOrders(0).getId();
                String earlier = orders.put(key, order);
                forgotten = earlier != null && !earlier.equals(order) && placing.getSentMicros() >= fromMicros;
                world.story.count("second orders of expired keys", forgotten ? 1 : 0);
                if (forgotten && Shoppers.isDated(placing.getPlace().getKey())) {
                    failures.add("The UUIDv7 %s made order %s after order %s"
                            .formatted(placing.getPlace().getKey(), order, earlier));
                }
            }
            if (forgotten && ageMicros < window.toNanos() / 1000) {
                failures.add("The key %s of %s was forgotten after %d ms, within its window of %d s"
                        .formatted(
                                placing.getPlace().getKey(),
                                placing.getCustomer(),
                                ageMicros / 1000,
                                window.toSeconds()));
            }
        }
    }

    private void judgeCharges() {
        Map<String, String> keys = new HashMap<>();
        placings()
                .forEach(placing -> placing.getOrdersList().forEach(order -> keys.put(order.getId(), keyOf(placing))));
        Map<String, String> charged = new HashMap<>();
        for (Call call : world.providers.calls()) {
            if (!call.getClientKeyDigest().isEmpty()) {
                keys.putIfAbsent(call.getOrder(), call.getClientKeyDigest());
            }
            if (call.getExecuted() && call.getOperation().equals("capture")) {
                String earlier = charged.put(keys.getOrDefault(call.getOrder(), call.getOrder()), call.getOrder());
                if (earlier != null) {
                    failures.add("P3 (Never charged twice): order %s has the key of order %s"
                            .formatted(call.getOrder(), earlier));
                }
            }
        }
    }

    private List<Exchange> placings() {
        return world.clients.history().stream().filter(Exchange::hasPlace).toList();
    }

    private static String keyOf(Exchange placing) {
        return Recollection.keyDigestOf(placing);
    }
}
