package larkspur.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import larkspur.simulators.Provider;
import larkspur.simulators.Regions;
import larkspur.simulators.SimulatorServer;
import larkspur.transport.ClientLimits;
import larkspur.transport.Http2Client;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import picocli.CommandLine;

class CheckProviderTest {
    private static final String WITH_KEY = "--provider-key=" + FlawedAdapter.KEY;

    private record Outcome(int exitCode, String text) {}

    @ParameterizedTest
    @CsvSource({"PAYMENT, true", "WAREHOUSE, true", "PAYMENT, false", "WAREHOUSE, false"})
    void eachSimulatorPassesUnlessItLacksTheGuard(Provider provider, boolean guard, @TempDir Path dir)
            throws IOException, InterruptedException {
        try (var simulator = SimulatorServer.start(
                provider,
                Regions.ALONE,
                dir,
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                null,
                List.of(FlawedAdapter.KEY),
                InstantSource.system(),
                new SplittableRandom(1))) {
            String url = "http://127.0.0.1:" + simulator.address().getPort();
            put(url + "/sim/settings", "{\"guard\":" + guard + "}");
            Outcome outcome = check(provider.toString(), "--url=" + url, WITH_KEY, "--challenged-token=tok_challenge");
            assertThat(outcome.text.contains("ok      " + Rule.CHALLENGES.text))
                    .as(outcome.text)
                    .isEqualTo(guard && provider == Provider.PAYMENT);
            assertThat(outcome.exitCode).as(outcome.text).isEqualTo(guard ? 0 : 1);
            assertThat(outcome.text.contains("FAILED  " + Rule.DUPLICATES.text))
                    .as(outcome.text)
                    .isEqualTo(!guard);
            assertThat(outcome.text.contains("rules hold")).as(outcome.text).isEqualTo(guard);
        }
    }

    /** It asks for a million units on one line and one more on the next, so only the second line is short. */
    @Test
    void aWarehouseWithExactlyAMillionUnitsPasses(@TempDir Path dir) throws IOException, InterruptedException {
        try (var simulator = SimulatorServer.start(
                Provider.WAREHOUSE,
                Regions.ALONE,
                dir,
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                null,
                List.of(FlawedAdapter.KEY),
                InstantSource.system(),
                new SplittableRandom(1))) {
            String url = "http://127.0.0.1:" + simulator.address().getPort();
            put(url + "/sim/stock/TEAPOT-1", "{\"units\":1000000}");

            Outcome outcome = check("warehouse", "--url=" + url, WITH_KEY, "--sku=TEAPOT-1");

            assertThat(outcome.exitCode).as(outcome.text).isZero();
        }
    }

    private static void put(String url, String json) throws IOException, InterruptedException {
        Trust.SYSTEM
                .blockingClient()
                .send(
                        HttpRequest.newBuilder(URI.create(url))
                                .header("Authorization", "Bearer " + FlawedAdapter.KEY)
                                .PUT(HttpRequest.BodyPublishers.ofString(json))
                                .build(),
                        HttpResponse.BodyHandlers.discarding());
    }

    @ParameterizedTest
    @EnumSource
    void anAdapterWithNoFlawPassesAndIsLeftWithNoHoldChargeOrBooking(Role role) {
        try (var adapter = new FlawedAdapter(null)) {
            Outcome outcome = check(role.toString(), "--url=" + adapter.url(), WITH_KEY);
            assertThat(outcome.exitCode).as(outcome.text).isZero();
            assertThat(adapter.holdsNothing()).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void eachPlantedFlawIsFoundAndNamed(Flaw flaw) {
        Role role = flaw.rule.appliesTo(Role.PAYMENT, true) ? Role.PAYMENT : Role.WAREHOUSE;
        try (var adapter = new FlawedAdapter(flaw);
                var loop = new NettyLoop("check");
                var http = new Http2Client(loop, adapter.url(), Trust.SYSTEM, ClientLimits.ofProviderRegion(1))) {
            assertThat(flaw.rule.violations(
                            new AdapterClient(loop, http, FlawedAdapter.KEY), new Calls(role, new SampleOrder())))
                    .first()
                    .asString()
                    .contains(flaw.words);
        }
    }

    @ParameterizedTest
    @NullSource
    @EnumSource(names = "SERVES_OLD_NODES_FOR_EVER")
    void theFencesOfManyEarlierRunsNeitherFailASoundAdapterNorHideAClusters(@Nullable Flaw flaw) {
        try (var adapter = new FlawedAdapter(flaw, 10_000)) {
            Outcome outcome = check("warehouse", "--url=" + adapter.url(), WITH_KEY);
            assertThat(outcome.exitCode).as(outcome.text).isEqualTo(flaw == null ? 0 : 1);
            assertThat(outcome.text.contains("a cluster has a fence here"))
                    .as(outcome.text)
                    .isEqualTo(flaw != null);
        }
    }

    @Test
    void aClustersCallerThatHasNoFenceFailsNoSoundAdapter() {
        try (var adapter = new FlawedAdapter(null)) {
            adapter.listWithoutFence("a-cluster");
            Outcome outcome = check("warehouse", "--url=" + adapter.url(), WITH_KEY);
            assertThat(outcome.exitCode).as(outcome.text).isZero();
        }
    }

    @Test
    void oneBrokenRuleFailsTheCommandAndTheOthersAreStillChecked() {
        try (var adapter = new FlawedAdapter(Flaw.IGNORES_EXECUTE_BEFORE)) {
            Outcome outcome = check("warehouse", "--url=" + adapter.url(), WITH_KEY);
            assertThat(outcome.exitCode).isOne();
            assertThat(outcome.text)
                    .contains("FAILED  " + Rule.EXECUTE_BEFORE.text, "ok      " + Rule.PAGES.text)
                    .containsOnlyOnce("FAILED");
            assertThat(adapter.holdsNothing()).isTrue();
        }
    }

    @Test
    void aWrongKeyIsReportedOnceAndNotShown() {
        try (var adapter = new FlawedAdapter(null)) {
            Outcome outcome = check("payment", "--url=" + adapter.url(), "--provider-key=mistyped");
            assertThat(outcome.exitCode).isOne();
            assertThat(outcome.text).hasLineCount(1).contains("--provider-key").doesNotContain("mistyped");
        }
    }

    private static Outcome check(String... arguments) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text);
        int exitCode = new CommandLine(new CheckProviderCommand())
                .setOut(out)
                .setErr(out)
                .execute(arguments);
        return new Outcome(exitCode, text.toString());
    }
}
