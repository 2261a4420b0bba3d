package larkspur.simulation;

import static larkspur.simulation.Watch.blames;
import static larkspur.simulation.Watch.kind;
import static larkspur.simulation.Watch.subject;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The health report gives no all-clear without evidence, and no alarm without cause. */
class HealthReportTest {
    @Test
    void anIdleClusterRaisesNoAlarm() {
        Watch.run(watch -> watch.holds(600, Watch::isAllClear));
    }

    @Test
    void aSaleWithUsualLatenciesDeclinesAndSoldOutItemsRaisesNoAlarm() {
        Watch.run(watch -> {
            watch.sell();
            watch.world.providers.put(
                    Provider.PAYMENT,
                    "settings",
                    "{'latency_ms':{'authorize':{'p50':400,'p99':2000},'capture':{'p50':150,'p99':800}}}");
            watch.holds(300, Watch::isAllClear);
            assertThat(watch.report()
                            .path("operations")
                            .valueStream()
                            .filter(each -> each.path("calls").asInt() > 0))
                    .map(each -> each.path("operation").asString())
                    .contains(
                            "authorize", "capture", "void", "refund", "check", "reserve", "release", "book", "unbook");
        });
    }

    @Test
    void aSplitRaisesNoLastingAlarm() {
        Watch.run(watch -> {
            watch.sell();
            watch.shop.splitTo(6);
            watch.shop.idle(10);
            watch.holds(30, Watch::isAllClear);
        });
    }

    /** As the nodes of release 0.5.0 do. */
    @Test
    void nodesThatGiveNoReportGetNoAllClear() {
        Shop.run(shop -> {
            JsonNode report = shop.get("/v1/health");
            assertThat(Watch.findingsOf(report)).singleElement().matches(kind("no_report"));
            assertThat(report.path("nodes"))
                    .hasSize(3)
                    .allMatch(node -> node.path("status").asString().equals("unknown"));

            shop.world.fleet.node(0).health().start();
            shop.world.fleet.node(1).health().start();
            shop.idle(10);
            assertThat(Watch.findingsOf(shop.get("/v1/health")))
                    .singleElement()
                    .matches(finding -> finding.path("nodes").toString().equals("[2]"));
        });
    }

    @Test
    void aNodeThatIsDownIsNamedAndSoAreShardsWithoutAMajority() {
        Watch.run(watch -> {
            watch.world.fleet.cluster().losePower(2);
            assertThat(watch.awaitFinding("the node", kind("node_silent")).path("nodes"))
                    .hasToString("[2]");
            watch.world.fleet.cluster().losePower(1);
            watch.awaitFinding(
                    "the shards", 30, finding -> finding.path("shards").size() == 3);
            watch.world.fleet.inService().forEach(watch.world.fleet::startIfDead);
            watch.awaitAllClear();
        });
    }

    @Test
    void aNodeThatIsMostlyPausedIsNamedAlsoOnceItLeadsNothing() {
        Watch.run(watch -> {
            watch.sell();
            boolean[] pausing = {true};
            pauseOverAndOver(watch.world, watch.world.fleet.cluster().process(2), pausing);
            assertThat(watch.awaitFinding("the pauses", kind("node_stalls")).path("nodes"))
                    .hasToString("[2]");
            watch.holds(60, report -> !Watch.isAllClear(report));
            pausing[0] = false;
            watch.awaitAllClear();
        });
    }

    @Test
    void slowAuthorizationsAreNamedForAsLongAsTheyLast() {
        Watch.run(watch -> {
            watch.sell();
            watch.world.providers.put(
                    Provider.PAYMENT, "faults", "[{'fault':'slow','operation':'authorize','delay_ms':8000}]");
            watch.awaitFinding("the delay", kind("provider_slow"));
            watch.holds(120, report -> Watch.findingsOf(report).stream().anyMatch(kind("provider_slow")));
            watch.shop.heal();
            watch.awaitAllClear();
        });
    }

    /** Its tries are then a minute apart and the health check passes, so only its age shows it. */
    @Test
    void oneRefundThatKeepsFailingIsNamedThroughoutAndKeepsItsAgeWhenItsLeaderChanges() {
        Watch.run(watch -> {
            SeenOrder order = charged(watch, Watch.MARKED, 1).getFirst();
            watch.sell();
            watch.world.providers.put(
                    Provider.PAYMENT,
                    "faults",
                    "[{'fault':'refuse','operation':'refund','match':'" + Watch.MARKED + "-'}]");
            watch.shop.refund(order, "once", 0);
            watch.shop.idle(17);
            watch.holds(
                    180,
                    report -> Watch.findingsOf(report).stream()
                            .anyMatch(kind("work_late").and(subject("refund"))));
            assertThat(listed(watch, "pending")).contains(order.getId());

            watch.shop.deploy(false);
            assertThat(watch.awaitFinding("the refund", kind("work_late").and(subject("refund")))
                            .path("summary")
                            .asString())
                    .matches("The oldest refund has waited [3-9] minutes.");
            watch.shop.heal();
            watch.awaitAllClear();
            assertThat(listed(watch, "pending")).doesNotContain(order.getId());
        });
    }

    @Test
    void refundsThatTheProviderTurnsDownAreReportedForAnHourAndStayListedThroughASplit() {
        Watch.run(watch -> {
            List<SeenOrder> orders = charged(watch, "tok_norefund", 25);
            orders.forEach(order -> watch.shop.refund(order, "once", 0));
            watch.shop.idle(5);
            assertThat(watch.awaitFinding("the refunds", kind("refund_failed"))
                            .path("summary")
                            .asString())
                    .contains("25 refunds");

            watch.shop.splitTo(6);
            watch.shop.idle(3600);
            watch.awaitAllClear();
            assertThat(listed(watch, "failed"))
                    .containsExactlyInAnyOrderElementsOf(
                            orders.stream().map(SeenOrder::getId).toList());
            assertThat(listed(watch, "pending")).isEmpty();
        });
    }

    @Test
    void aBulkReplayDuringAnOutageGetsNoAllClear() {
        Plan plan = Plan.scripted(
                List.of("", "", ""),
                3,
                100_000,
                Duration.ofSeconds(30),
                Duration.ofSeconds(10),
                Watch.plan(3, 3).storage(),
                300);
        Watch.run(plan, watch -> {
            watch.shop.takeDown(Provider.WAREHOUSE);
            watch.shop.place(50);
            watch.awaitFinding(
                    "the letters",
                    60,
                    finding -> finding.path("summary").asString().contains("50 dead letters"));
            watch.shop.post("/v1/replays", "{}");
            watch.shop.idle(3);
            assertThat(watch.shop.backlog("dead_letters")).isZero();
            assertThat(watch.shop.backlog("replaying")).isEqualTo(50);
            watch.holds(60, report -> Watch.findingsOf(report).stream().anyMatch(blames("warehouse-r0", "reserve")));

            watch.shop.heal();
            watch.shop.post("/v1/replays", "{}");
            watch.awaitAllClear();
        });
    }

    /** No code of the report knows of the outbox. It is watched as any table of outstanding work is. */
    @Test
    void eventsThatAnotherServiceDoesNotTakeAreLateWork() {
        List<Integer> steps = List.of(3, 4, 5);
        Plan plan = Watch.plan(6, 1)
                .with(
                        Map.of("intake", List.of(0, 1, 2), "payment", steps, "stock", steps, "shipping", steps),
                        List.of());
        Watch.run(plan, watch -> {
            steps.forEach(watch.world.fleet.cluster()::kill);
            watch.shop.place(1);
            watch.awaitFinding("the event", 25, kind("work_late").and(subject("event")));
            steps.forEach(watch.world.fleet::startIfDead);
            watch.awaitAllClear();
        });
    }

    @Test
    void aFullDiskIsNamedInAnIdleCluster() {
        Watch.run(watch -> {
            watch.shop.idle(30);
            watch.world.fleet.setShortOfDisk(1, true);
            watch.awaitFinding("the disk", kind("storage_full"));
            watch.world.fleet.setShortOfDisk(1, false);
            watch.awaitAllClear();
        });
    }

    private static void pauseOverAndOver(World world, SimulatedProcess process, boolean[] pausing) {
        if (pausing[0]) {
            process.pause();
            world.simulation.loop().schedule(Duration.ofMillis(600), process::resume);
            world.simulation.loop().schedule(Duration.ofMillis(750), () -> pauseOverAndOver(world, process, pausing));
        }
    }

    private static List<SeenOrder> charged(Watch watch, String token, int count) {
        List<SeenOrder> orders = new ArrayList<>();
        for (String customer : watch.world.shoppers.customers().subList(1, 1 + count)) {
            Exchange.Builder order = watch.world.shoppers.newOrder(customer);
            order.getPlaceBuilder().setPaymentToken(token + "-" + orders.size());
            orders.add(watch.shop.ask(order).getOrders(0));
        }
        watch.shop.awaitRest();
        return orders;
    }

    /** The orders of all pages. */
    private static List<String> listed(Watch watch, String status) {
        List<String> orders = new ArrayList<>();
        String cursor = "";
        do {
            JsonNode page = watch.shop.get("/v1/refunds?limit=4&status=" + status + "&cursor=" + cursor);
            assertThat(page.path("unanswered_shards")).isEmpty();
            page.path("refunds")
                    .forEach(refund -> orders.add(refund.path("order").asString()));
            cursor = page.hasNonNull("next_cursor") ? page.path("next_cursor").asString() : "";
        } while (!cursor.isEmpty());
        return orders;
    }
}
