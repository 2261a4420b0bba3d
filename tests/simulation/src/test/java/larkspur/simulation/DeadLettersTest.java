package larkspur.simulation;

import static larkspur.simulation.Shop.BACKLOG_LIMIT;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The workloads long-outage and poison, scaled down. bench/dead-letters runs them at full size. */
class DeadLettersTest {
    private static final long SETTLING_LIMIT_MICROS = 250_000;

    @Test
    void anOutagePastTheBudgetAndTheLimitEndsWithEachOrderChargedOnce() {
        Shop.run(shop -> {
            Providers providers = shop.world.providers;
            providers.put(PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':400,'p99':600}}}");
            providers.put(PAYMENT, "faults", "[{'fault':'lose_reply'}]");
            List<Exchange> outage = new ArrayList<>(shop.sell(2));
            providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            outage.addAll(shop.sell(16));

            assertThat(outage.stream().takeWhile(placing -> placing.getHttpStatus() == 202))
                    .as("orders before the first refusal")
                    .hasSizeBetween(BACKLOG_LIMIT * 9 / 10, BACKLOG_LIMIT);
            shop.awaitRest();
            assertThat(shop.backlog("stuck")).isEqualTo(BACKLOG_LIMIT);
            assertThat(shop.sell(1)).extracting(Exchange::getProblem).containsOnly("backlog_full");
            List<SeenOrder> stuck = shop.read(outage);
            assertThat(stuck).extracting(SeenOrder::getStatus).containsOnly("stuck");
            assertThat(stuck).extracting(SeenOrder::getCharge).containsOnly("uncharged");
            assertThat(stuck).extracting(SeenOrder::getHold).containsOnly("none", "unknown");

            providers.put(PAYMENT, "settings", "{'key_lifetime_s':0.05}");
            providers.put(PAYMENT, "faults", "[]");
            shop.idle(5);
            assertThat(shop.sell(1)).extracting(Exchange::getHttpStatus).containsOnly(202);
            assertThat(shop.backlog("stuck")).isEqualTo(BACKLOG_LIMIT);

            String first = start(shop, "/v1/replays", "{}");
            shop.await(first, job -> job.get("done").asInt() > 0);
            int taken = shop.post(first + "/stop", "").get("done").asInt();
            shop.awaitRest();
            assertThat(shop.backlog("stuck")).isPositive().isEqualTo(BACKLOG_LIMIT - taken);

            String second = start(shop, "/v1/replays", "{}");
            shop.await(second, job -> job.get("done").asInt() > 0);
            assertThat(shop.get(second).get("state").asString()).isEqualTo("running");
            shop.world.fleet.cluster().kill(1);
            assertThat(shop.sell(5)).extracting(Exchange::getProblem).doesNotContain("backlog_full");
            assertThat(finish(shop, second).get("done").asInt()).isEqualTo(BACKLOG_LIMIT - taken);
            shop.world.fleet.startIfDead(1);
            shop.awaitRest();

            assertThat(shop.backlog("dead_letters")).isZero();
            assertThat(shop.read(outage))
                    .allMatch(order -> order.getCharge().equals("charged") && order.getReplays() == 1);
            assertThat(executed(shop, "capture"))
                    .hasSize((int) shop.backlog("accepted"))
                    .doesNotHaveDuplicates();
            assertThat(executed(shop, "void"))
                    .as("holds whose replies were lost")
                    .isNotEmpty();
        });
    }

    @Test
    void aBulkCancellationReleasesEveryHold() {
        Shop.run(shop -> {
            shop.world.providers.put(WAREHOUSE, "faults", "[{'fault':'refuse'}]");
            List<Exchange> outage = shop.sell(5);
            shop.awaitRest();
            assertThat(shop.read(outage))
                    .allMatch(order ->
                            order.getStatus().equals("stuck") && order.getHold().equals("held"));
            shop.world.providers.put(WAREHOUSE, "faults", "[]");

            int orders = (int) shop.backlog("accepted");
            assertThat(finish(shop, start(shop, "/v1/cancellations", "{\"service\":\"stock\"}"))
                            .get("done")
                            .asInt())
                    .isEqualTo(orders);
            shop.awaitRest();

            assertThat(shop.read(outage))
                    .allMatch(order -> order.getStatus().equals("cancelled")
                            && order.getHold().equals("none"));
            assertThat(executed(shop, "void")).hasSize(orders).doesNotHaveDuplicates();
            assertThat(executed(shop, "capture")).isEmpty();
        });
    }

    /** The providers answer at once and time is simulated, so all that an order could wait for is the poison. */
    @Test
    void poisonParksAloneAndIsReplayedAfterARollingFix() {
        Shop.run(shop -> {
            shop.deploy(true);
            List<Exchange> others = new ArrayList<>(shop.sell(2));
            List<Exchange> poison = List.of(shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER)));
            others.addAll(shop.sell(6));
            shop.awaitRest();

            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters"))
                    .singleElement()
                    .extracting(
                            letter -> letter.get("customer").asString(),
                            letter -> letter.get("reason").asString())
                    .containsExactly(Fleet.POISONED_CUSTOMER, "processing_error");
            assertThat(shop.read(others))
                    .hasSameSizeAs(others)
                    .allMatch(order -> order.getCharge().equals("charged"))
                    .allMatch(order -> order.getFinalMicros() - order.getAcceptedMicros() < SETTLING_LIMIT_MICROS);

            assertThat(replay(shop, poison))
                    .as("before the fix")
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly("stuck", "uncharged");
            shop.deploy(false);
            assertThat(replay(shop, poison))
                    .extracting(SeenOrder::getReplays, SeenOrder::getCharge)
                    .containsExactly(2, "charged");
        });
    }

    private static SeenOrder replay(Shop shop, List<Exchange> poison) {
        finish(shop, start(shop, "/v1/replays", "{\"reason\":\"processing_error\"}"));
        shop.awaitRest();
        return shop.read(poison).getFirst();
    }

    /** Returns the job's path. */
    private static String start(Shop shop, String jobs, String filter) {
        String key = "job-" + shop.world.simulation.loop().nanoTime();
        JsonNode job = shop.world.insist(jobs, then -> shop.world.clients.startJob(jobs, filter, key, then));
        return jobs + "/" + job.get("id").asString();
    }

    private static JsonNode finish(Shop shop, String job) {
        return shop.await(job, now -> now.get("state").asString().equals("finished"));
    }

    /** The order of each such call that moved money. */
    private static List<String> executed(Shop shop, String operation) {
        return shop.world.providers.calls().stream()
                .filter(call -> call.getExecuted() && call.getOperation().equals(operation))
                .map(Call::getOrder)
                .toList();
    }
}
