package larkspur.verify;

import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.stuck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.Part;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Run;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A sale in two parts with a customer each, whose histories lie in two folders as they would on two machines. */
class PartsTest {
    private static final List<String> CUSTOMERS = List.of("alice", "dave");

    private final FakeCluster cluster = new FakeCluster();
    private final StringWriter said = new StringWriter();

    @TempDir
    private Path dir;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void eachOrderIsCheckedOnceAndTheMergeCountsAll() throws IOException {
        cluster.stock = 4;
        record(1, Story.happy(), confirmed());
        record(2, Story.happy(), confirmed());
        assertThat(part(1) + part(2)).as("%s", said).isZero();
        assertThat(said.toString()).contains("Nothing is broken in part 2/2").doesNotContain("PASS");

        assertThat(merge(2, 1)).as("%s", said).isZero();
        assertThat(said.toString())
                .contains("Orders in 2 histories: 2 (2 confirmed)")
                .containsPattern("P19 +holds .* 8 provider calls")
                .containsPattern("P21 +holds .* 2 providers")
                .doesNotContain("by hand")
                .endsWith("PASS: every judged promise holds\n");
        assertThat(Files.readString(saved(1))).doesNotContain(Story.TOKEN);
    }

    @Test
    void onlyTheMergeSeesThatTwoPartsOversold() throws IOException {
        cluster.stock = 3;
        record(1, Story.happy(), confirmed());
        record(2, Story.happy(), confirmed());
        assertThat(part(1) + part(2)).as("%s", said).isZero();
        assertThat(merge(1, 2)).isEqualTo(1);
        assertThat(said.toString())
                .contains("set to 3 units", "but 4 were then confirmed")
                .endsWith("FAIL: P20\n");
    }

    @Test
    void onlyTheMergeSeesThatOnePartsReplayMissedAnothersOrder() throws IOException {
        record(1, Story.happy().replayAll(70_000), confirmed());
        record(2, Story.accepted().read(60_000, stuck()), stuck());
        assertThat(part(1, "--allow-stuck") + part(2, "--allow-stuck"))
                .as("%s", said)
                .isZero();
        assertThat(merge(1, 2)).isEqualTo(1);
        assertThat(said.toString()).contains("never reached it").endsWith("FAIL: P13\n");
    }

    @Test
    void onePartsFindingFailsTheMerge() throws IOException {
        record(1, Story.happy(), confirmed());
        record(2, Story.happy().did(500, "capture"), confirmed());
        assertThat(List.of(part(1), part(2), merge(1, 2))).containsExactly(0, 1, 1);
        assertThat(said.toString()).contains("FAIL in part 2/2: P3").endsWith("FAIL: P3\n");
    }

    @Test
    void aCallUnderTheWrongCustomerIsFoundInThatCustomersPart() throws IOException {
        record(1, Story.happy(), confirmed());
        record(2, Story.happy(), confirmed());
        cluster.calls.add(cluster.calls.getFirst().toBuilder()
                .setKey("stray")
                .setSeq(900)
                .setCustomer(customer(2))
                .build());
        assertThat(List.of(part(1), part(2), merge(1, 2))).containsExactly(0, 1, 1);
        assertThat(said.toString()).contains("under key stray");
    }

    @Test
    void givesNoVerdictOnLessThanEveryCustomerOnce() throws IOException {
        record(1, Story.happy(), confirmed());
        record(2, Story.happy(), confirmed());
        assertThat(part(1) + part(2, "--clock-error", "1s")).isZero();

        assertRefused(merge(1), "first those of 2/2");
        assertRefused(merge(1, 1, 2), "has customers that another");
        assertRefused(merge(1, 2), "differ in --clock-error");
        assertRefused(verify(1), "Give --part 1/2");
        assertRefused(verify(1, "--part", "2/2", "--save", saved(2).toString()), "Give --part 1/2");
        assertRefused(merge(1, 2), "has not finished");
        Files.writeString(saved(2), "{\"format\":7}");
        assertRefused(merge(1, 2), "is in format 7");
        Files.writeString(saved(2), "{\"format\":2}");
        assertRefused(merge(1, 2), "not a whole file");
    }

    private void assertRefused(int exitCode, String cause) {
        assertThat(exitCode).isEqualTo(1);
        assertThat(said.toString().lines().toList().getLast()).contains("Nothing was verified", cause);
    }

    private static String customer(int part) {
        return CUSTOMERS.stream().filter(new Part(part, 2)::has).findAny().orElseThrow();
    }

    /** Retells the story of that part's customer. */
    private void record(int part, Story story, SeenOrder.Builder end) throws IOException {
        String customer = customer(part);
        String id = "o" + part;
        try (HistoryWriter history = new HistoryWriter(
                dir.resolve("machine" + part),
                Run.newBuilder().setPart(part).setParts(2).build())) {
            for (Exchange each : story.history) {
                Exchange.Builder exchange = each.toBuilder().setCustomer(customer);
                exchange.getOrdersBuilder(0).setCustomer(customer).setId(id);
                if (exchange.hasRead()) {
                    exchange.getReadBuilder().setOrderId(id);
                }
                history.add(exchange.build());
            }
            for (long micros : story.replays) {
                history.add(Event.newBuilder()
                        .setKind(Event.Kind.REPLAY)
                        .setBody("{}")
                        .setHttpStatus(202)
                        .setSentMicros(micros)
                        .build());
            }
        }
        story.calls.forEach(call -> cluster.calls.add(
                call.toBuilder().setCustomer(customer).setOrder(id).build()));
        cluster.orders.add(end.setCustomer(customer).setId(id).build());
    }

    private Path saved(int part) {
        return dir.resolve("part" + part + ".json");
    }

    private int part(int part, String... options) {
        List<String> all = new ArrayList<>(
                List.of("--part", part + "/2", "--save", saved(part).toString()));
        all.addAll(List.of(options));
        return verify(part, all.toArray(String[]::new));
    }

    private int verify(int machine, String... options) {
        List<String> all = new ArrayList<>(List.of(
                "--url=" + FakeCluster.url(cluster.node),
                "--payment-url=" + FakeCluster.url(cluster.payment),
                "--warehouse-url=" + FakeCluster.url(cluster.warehouse),
                "--storefront-key=key",
                "--operator-key=key",
                "--history-dir=" + dir.resolve("machine" + machine)));
        all.addAll(List.of(options));
        return run(all);
    }

    private int merge(int... parts) {
        List<String> all = new ArrayList<>(List.of("--merge"));
        for (int part : parts) {
            all.add(saved(part).toString());
        }
        return run(all);
    }

    private int run(List<String> arguments) {
        PrintWriter out = new PrintWriter(said);
        return new CommandLine(new VerifyCommand()).setOut(out).setErr(out).execute(arguments.toArray(String[]::new));
    }
}
