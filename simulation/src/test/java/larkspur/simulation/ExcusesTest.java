package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants ledger lines in a time that a restore forgets. */
class ExcusesTest {
    @ParameterizedTest
    @ValueSource(strings = {"payment", "stock"})
    void aForgottenJobExplainsAHoldOnlyOfAnOrderThatItTook(String service) {
        List<Boolean> excused = new ArrayList<>();
        Shop.run(shop -> {
            shop.fail("refuse reserve");
            SeenOrder stuckAtStock = shop.place(1).getFirst().getOrders(0);
            RestoreTest.awaitStuck(shop, stuckAtStock);
            Call first = call(stuckAtStock, "authorize", 1, shop.world.story.micros());
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(1);
            long sent = shop.world.story.micros();
            Exchange job = Exchange.newBuilder()
                    .setSentMicros(sent)
                    .setAnsweredMicros(sent)
                    .build();
            shop.world.clients.operate("POST", "/v1/replays", "{\"service\":\"" + service + "\"}", _ -> {});
            shop.idle(2);
            Call second = call(stuckAtStock, "authorize", 2, shop.world.story.micros());
            shop.world.backups.restore(copy, shop::heal);
            shop.awaitNodes();

            excused.add(isExcused(shop, job, first, second));
        });

        assertThat(excused).containsExactly(service.equals("stock"));
    }

    /** The job is answered after the copy in both cases. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLetterThatWasTakenBeforeTheCopyExplainsAHoldOnlyIfThatHadNotCommitted(boolean committed) {
        boolean excused = BeyondARestoreTest.outcome(
                Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
                    shop.fail("refuse reserve");
                    SeenOrder order = shop.place(1).getFirst().getOrders(0);
                    RestoreTest.awaitStuck(shop, order);
                    Call first = call(order, "authorize", 1, shop.world.story.micros());
                    shop.idle(1);
                    Exchange.Builder job = Exchange.newBuilder().setSentMicros(shop.world.story.micros());
                    shop.world.clients.operate("POST", "/v1/replays", "{}", _ -> {});
                    TakenLetters taken = shop.world.fleet.leaders().takenLetters();
                    shop.world.simulation.runUntil(
                            () -> !taken.of(order.getId()).isEmpty(), Duration.ofSeconds(1));
                    shop.world.simulation.runFor(committed ? Duration.ofMillis(100) : Duration.ofNanos(2000));
                    Backups.Copy copy = shop.world.backups.take();
                    shop.idle(1);
                    job.setAnsweredMicros(shop.world.story.micros());
                    Call second = call(order, "authorize", 2, shop.world.story.micros());
                    shop.world.backups.restore(copy);
                    return isExcused(shop, job.build(), first, second);
                });

        assertThat(excused).isEqualTo(!committed);
    }

    private static boolean isExcused(Shop shop, Exchange job, Call first, Call second) {
        var order = CustomerEvidence.of(first.getCustomer(), List.of(), List.of(), List.of(first, second))
                .orders()
                .getFirst();
        return new Excuses(
                        shop.world.backups,
                        List.of(job),
                        shop.world.fleet.leaders().takenLetters())
                .covers(order, "a further authorization with no replay to explain it");
    }

    @Test
    void aForgottenCaptureIsLeftOutOnlyIfItHadNoEffect() {
        Shop.run(shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups backups = shop.world.backups;
            Backups.Copy copy = backups.take();
            backups.restore(copy);
            shop.awaitNodes();
            Call executed = call(order, "capture", 1, copy.micros() + 1).toBuilder()
                    .setResult("garbage")
                    .build();
            Call refused =
                    executed.toBuilder().setExecuted(false).setResult("refused").build();

            assertThat(backups.ofRememberedOrders(
                            List.of(executed, refused),
                            List.of(Exchange.newBuilder().addOrders(order).build())))
                    .containsExactly(executed);
        });
    }

    private static Call call(SeenOrder order, String operation, int seq, long micros) {
        return Call.newBuilder()
                .setSeq(seq)
                .setOrder(order.getId())
                .setCustomer(order.getCustomer())
                .setOperation(operation)
                .setKey("key-" + seq)
                .setResult("authorized")
                .setExecuted(true)
                .setReceivedMicros(micros)
                .setExecutedMicros(micros)
                .build();
    }
}
