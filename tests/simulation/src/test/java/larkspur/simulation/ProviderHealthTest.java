package larkspur.simulation;

import static larkspur.simulation.Watch.blames;
import static larkspur.simulation.Watch.kind;
import static larkspur.simulation.Watch.subject;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.events.Operation;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Each fault of the simulators, on each operation alone, is named within 15 s, and the all-clear returns after it. */
class ProviderHealthTest {
    private static final List<String> FAILURES =
            List.of("refuse", "hang", "reset", "lose_reply", "garbage", "late", "saved_error");

    /** From the services' own list, so that a new operation is tested too. */
    static Stream<Arguments> calls() {
        return Stream.of(Operation.values())
                .map(each -> Arguments.of(
                        each.forward() == Operation.AUTHORIZE ? Provider.PAYMENT : Provider.WAREHOUSE, each.word()));
    }

    static Stream<Arguments> operations() {
        return Stream.concat(calls(), Stream.of(Provider.values()).map(provider -> Arguments.of(provider, "lookup")));
    }

    static Stream<Arguments> faults() {
        return Stream.concat(FAILURES.stream(), Stream.of("slow")).map(Arguments::of);
    }

    static Stream<Arguments> faultsOfRecovery() {
        return faults().flatMap(fault ->
                Stream.of("adapter", "fences", "calls").map(operation -> Arguments.of(fault.get()[0], operation)));
    }

    @ParameterizedTest
    @MethodSource("operations")
    void aFailureIsNamedBesideHealthyTraffic(Provider provider, String operation) {
        Watch.run(watch -> {
            watch.sell();
            watch.shop.idle(10);
            FAILURES.forEach(fault -> play(watch, provider, operation, rule(fault, operation, "")));
        });
    }

    @ParameterizedTest
    @MethodSource("operations")
    void aFailureIsNamedWithNoTraffic(Provider provider, String operation) {
        Watch.run(watch -> FAILURES.forEach(fault -> play(watch, provider, operation, rule(fault, operation, ""))));
    }

    @ParameterizedTest
    @MethodSource("calls")
    void slownessIsNamed(Provider provider, String operation) {
        Watch.run(watch -> {
            watch.sell();
            watch.shop.idle(15);
            assertThat(play(watch, provider, operation, rule("slow", operation, ""))
                            .path("kind")
                            .asString())
                    .isEqualTo("provider_slow");
        });
    }

    /** A fault with a match spares the health check, so only the calls themselves can show it. */
    @ParameterizedTest
    @MethodSource("faults")
    void aFaultOfSomeOrdersIsNamedThoughTheHealthCheckPasses(String fault) {
        Watch.run(watch -> {
            watch.sell();
            watch.shop.idle(10);
            String match = ",'match':'" + Watch.MARKED + "'" + (fault.equals("slow") ? ",'delay_ms':6000" : "");
            for (String operation : List.of("authorize", "capture", "void", "refund")) {
                play(watch, Provider.PAYMENT, operation, rule(fault, operation, match));
            }
        });
    }

    /** Look-ups are made only for calls in doubt, which the second rule provides. */
    @Test
    void slowLookUpsAreNamed() {
        Watch.run(watch -> {
            watch.sell();
            String rules = rule("slow", "lookup", "") + "," + rule("garbage", "capture", ",'share':0.5");
            watch.world.providers.put(Provider.PAYMENT, "faults", "[" + rules + "]");
            watch.awaitFinding("slow look-ups", kind("provider_slow").and(subject("payment-r0 lookup")));
        });
    }

    /** These requests are made only after all nodes have restarted. */
    @ParameterizedTest
    @MethodSource("faults")
    void aFaultOfTheFenceIsNamedAfterAPowerCut(String fault) {
        Watch.run(watch -> {
            watch.sell();
            watch.shop.idle(3);
            watch.shop.cutPower(
                    () -> watch.world.providers.put(Provider.PAYMENT, "faults", "[" + rule(fault, "fence", "") + "]"));
            watch.awaitFinding(fault, 10, subject("payment-r0 fence").or(kind("fence_awaited")));
            watch.shop.heal();
            watch.awaitAllClear();
        });
    }

    /** Nodes renew their leases every second. */
    @ParameterizedTest
    @MethodSource("faults")
    void aFaultOfTheLeasesIsNamed(String fault) {
        Watch.run(watch -> {
            watch.sell();
            watch.shop.idle(13);
            play(watch, Provider.PAYMENT, "leases", rule(fault, "leases", ""));
        });
    }

    /** A cluster that is running makes none of these requests. */
    @ParameterizedTest
    @MethodSource("faultsOfRecovery")
    void aFaultOfARequestThatARecoveryMakesIsNamed(String fault, String operation) {
        Watch.run(watch -> {
            watch.shop.place(6);
            watch.shop.awaitRest();
            watch.world.backups.restore(
                    watch.world.backups.take(),
                    () -> watch.world.providers.put(
                            Provider.PAYMENT, "faults", "[" + rule(fault, operation, "") + "]"));
            watch.shop.idle(1);
            watch.awaitFinding(fault, blames("payment-r0", operation));
            watch.shop.heal();
            watch.shop.awaitRecovery();
            watch.awaitAllClear();
        });
    }

    @Test
    void oneRegionsOutageNamesThatRegion() {
        Plan plan = Watch.plan(3, 6).with(new Plan.Regions(3, 1));
        Watch.run(plan, watch -> {
            watch.world.providers.putInRegion(Provider.PAYMENT, 1, "faults", "[{'fault':'refuse'}]");
            assertThat(watch.awaitFinding("region 1", blames("payment-r1", "capture"))
                            .path("summary")
                            .asString())
                    .startsWith("The payment provider's region 1 is down for ");
            assertThat(Watch.findingsOf(watch.report()))
                    .allMatch(finding -> finding.path("subject").asString().startsWith("payment-r1"));
            watch.shop.heal();
            watch.awaitAllClear();
        });
    }

    /** Each node then probes only now and then. */
    @Test
    void aLargerClusterNoticesAnOutageAsSoonAndProbesNoMore() {
        Map<Integer, Long> probes = new HashMap<>();
        for (int nodes : List.of(4, 32)) {
            Watch.run(Watch.plan(nodes, nodes), watch -> {
                long before = watch.world.providers.callsTo(Provider.PAYMENT);
                watch.holds(60, Watch::isAllClear);
                probes.put(nodes, watch.world.providers.callsTo(Provider.PAYMENT) - before);
                play(watch, Provider.PAYMENT, "refund", rule("hang", "refund", ""));
            });
        }
        assertThat(probes.get(32)).isLessThan(2 * probes.getOrDefault(4, 0L));
    }

    private static String rule(String fault, String operation, String more) {
        return "{'fault':'%s','operation':'%s'%s}".formatted(fault, operation, more);
    }

    private static JsonNode play(Watch watch, Provider provider, String operation, String rule) {
        watch.world.providers.put(provider, "faults", "[" + rule + "]");
        JsonNode finding = watch.awaitFinding(rule, blames(provider + "-r0", operation));
        // A reset closes a connection that other operations share, so their calls really fail too.
        assertThat(rule.contains("reset") ? List.<JsonNode>of() : Watch.findingsOf(watch.report()))
                .as("no other operation is blamed for %s", rule)
                .filteredOn(kind("provider_down").or(kind("provider_failing")).or(kind("provider_slow")))
                .allMatch(each -> each.path("operations").toString().equals("[\"" + operation + "\"]"));
        watch.shop.heal();
        watch.awaitAllClear();
        return finding;
    }
}
