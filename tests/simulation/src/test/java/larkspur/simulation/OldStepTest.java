package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import larkspur.directory.RestoreCount;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One step's folders go back alone. The judge is told of no rollback, so it holds every earlier answer to every promise. */
class OldStepTest {

    @ParameterizedTest
    @CsvSource({"payment, capture", "payment, reserve", "stock, reserve", "stock, book", "shipping, book"})
    void anOrderWhoseEventsAStepHasForgottenGoesOn(String step, String heldUpAt) {
        Shop.run(RecoveryTest.apart(step), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder finished = shop.placeHeldUpBy();
            SeenOrder open = shop.placeHeldUpBy("refuse " + heldUpAt);

            rollBack(shop.world, copy, step, shop::heal);
            shop.awaitRecovery();
            SeenOrder later = shop.placeHeldUpBy();
            shop.awaitRest();

            assertThat(List.of(finished, open, later))
                    .extracting(order -> shop.read(order).getCharge())
                    .containsOnly("charged");
            assertThat(shop.executed()).hasSize(15);
            shop.cutPower(() -> {});
        });
    }

    /** The forgotten reservation is listed, which after a restore of intake would be the trace of a replay. */
    @Test
    void aStuckOrderStaysStuck() {
        Shop.run(RecoveryTest.apart("stock"), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = shop.placeHeldUpBy("lose_reply reserve", "refuse lookup");
            RestoreTest.awaitStuck(shop, order);

            rollBack(shop.world, copy, "stock", shop::heal);
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReplays)
                    .containsExactly("stuck", 0);
        });
    }

    @Test
    void anOrderWhoseTokenOnlyPaymentHadIsStuckAndUnchargedUntilItIsCancelled() {
        Shop.run(RecoveryTest.apart("payment"), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");

            rollBack(shop.world, copy, "payment", shop::heal);
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getCharge)
                    .containsExactly("stuck", "uncharged");
            assertThat(shop.get("/v1/dead-letters").toString()).contains("cancel the order");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
        });
    }

    @Test
    void attemptsAreCountedInTheNextOutageThoughTheStepHasForgottenALongerOne() {
        Shop.run(Shop.apart(Duration.ofMinutes(15), 70), Plant.NONE, shop -> {
            shop.idle(10);
            Backups.Copy copy = shop.world.backups.take();
            shop.takeDown(PAYMENT);
            shop.place(30);
            shop.idle(120);
            shop.heal();
            shop.awaitRest();
            rollBack(shop.world, copy, "payment", () -> {});
            shop.awaitRecovery();

            shop.takeDown(PAYMENT);
            shop.place(30);
            shop.idle(10);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(5);

            assertThat(shop.read(order).getAttempt()).isGreaterThan(1);
            assertThat(shop.read(order).getReason()).isEqualTo("payment_unavailable");
            shop.heal();
        });
    }

    /** Intake does not know whether the replay brought a new card, and payment has only the former one. */
    @Test
    void aForgottenReplayOfAFailedCaptureChargesNobody() {
        AtomicBoolean invalid = new AtomicBoolean(true);
        Plant proxy = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> client.send(
                        invalid.get() && request.path().endsWith("/capture")
                                ? HttpRequest.post(request.path(), Headers.NONE, request.body())
                                : request,
                        timeout,
                        then);
            }
        };
        Shop.run(Shop.apart(Duration.ofMinutes(15)), proxy, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.idle(30);
            invalid.set(false);
            shop.fail("refuse capture");
            assertThat(shop.read(order).getCharge()).isEqualTo("failed");
            Backups.Copy copy = shop.world.backups.take();
            shop.intervene("replay", order);
            shop.idle(2);

            rollBack(shop.world, copy, "payment", shop::heal);
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(order).getCharge()).isEqualTo("failed");
            shop.intervene("replay", order);
            shop.idle(5);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void anOldIntakeAcceptsNothingThoughTheStepsAreDown() {
        Shop shop = BeyondARestoreTest.outcome(Shop.apart(Duration.ofMinutes(15), 4), Plant.NONE, started -> started);
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = shop.placeHeldUpBy();
        List<Integer> steps = shop.world.plan.nodesOf("payment");
        steps.forEach(shop.world.fleet.cluster()::kill);
        shop.world.backups.rollBackAlone(copy, "intake");
        shop.idle(15);

        assertThat(shop.askOnce(shop.world.shoppers.newOrder("alice")).getHttpStatus())
                .isEqualTo(503);
        assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);

        steps.forEach(shop.world.fleet::startIfDead);
        shop.world.recoveries.attend();
        shop.awaitRecovery();
        assertThat(shop.read(lost).getCharge()).isEqualTo("charged");
    }

    @Test
    void anIntakeThatHasLostPowerAcceptsOrdersThoughTheStepsAreDown() {
        Shop shop = BeyondARestoreTest.outcome(Shop.apart(Duration.ofMinutes(15), 4), Plant.NONE, started -> started);
        shop.placeHeldUpBy();
        shop.world.fleet.inService().forEach(shop.world.fleet.cluster()::losePower);
        shop.world.plan.nodesOf("intake").forEach(shop.world.fleet::startIfDead);
        shop.idle(15);

        assertThat(shop.place(1).getFirst().getHttpStatus()).isEqualTo(202);
    }

    /** The steps that share its nodes go back with it. */
    @ParameterizedTest
    @ValueSource(strings = {"intake", "payment", "stock", "shipping"})
    void anOldIntakeGetsItsLostOrdersBackAndFinishesItsOpenOnes(String apart) {
        Shop.run(RecoveryTest.apart(apart), Plant.NONE, shop -> {
            SeenOrder open = shop.placeHeldUpBy("refuse book");
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            SeenOrder lost = shop.placeHeldUpBy();
            shop.awaitRest();
            shop.idle(70);

            shop.world.backups.rollBackAlone(copy, "intake");
            shop.world.recoveries.attend();
            shop.awaitRecovery();
            SeenOrder later = shop.placeHeldUpBy();
            shop.awaitRest();

            assertThat(List.of(open, lost, later))
                    .extracting(order -> shop.read(order).getCharge())
                    .containsOnly("charged");
            assertThat(shop.executed()).hasSize(15);
            shop.cutPower(() -> {});
        });
    }

    /** Each cold start leaps in terms, so the step's new leader has a lower term than the one that intake last heard of. */
    @Test
    void aStepIsFoundThoughItsTermsHaveGoneBack() {
        Shop.run(RecoveryTest.apart("stock"), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            shop.cutPower(() -> {});
            shop.cutPower(() -> {});
            shop.world.fleet.cluster().kill(CutLinkTest.leaderOf(shop, "stock", shop.world.plan.nodesOf("stock")));
            shop.idle(3);
            shop.placeHeldUpBy();
            shop.idle(3);

            rollBack(shop.world, copy, "stock", () -> {});
            shop.idle(5);
            shop.world.awaitRecovery();

            SeenOrder later = shop.placeHeldUpBy();
            shop.awaitRest();
            assertThat(shop.read(later).getCharge()).isEqualTo("charged");

            // The directory has gone back with the step, and the stand-in that it had for the killed node can tell.
            List<Integer> old = shop.world.plan.nodesOf("stock");
            assertThat(shop.world.fleet.node(old.getLast()).directory().doubt().orElseThrow())
                    .contains("are on older folders");
            shop.world.fleet.closures().giveCause();
            old.forEach(shop.world.fleet.cluster()::kill);
            old.forEach(node -> RestoreCount.mark(shop.world.fleet.cluster().disk(node)));
            old.forEach(shop.world.fleet::startIfDead);
            shop.awaitRecovery();
        });
    }

    @Test
    void aDirectoryThatHasMovedOntoTheStepsNodesSinceTheCopyWorksAgain() {
        Shop shop = new Shop(new World(1, RecoveryTest.apart("payment"), Plant.NONE));
        shop.idle(2);
        Backups.Copy copy = shop.world.backups.take();
        shop.idle(15);
        shop.placeHeldUpBy();

        rollBack(shop.world, copy, "payment", () -> {});
        shop.idle(90);

        assertThat(shop.world.fleet.closures().closedShards()).isEmpty();
        assertThat(shop.world.plan.founders()).allMatch(shop.world.fleet::isReady);
    }

    @Test
    void theOthersRejoinAnOldDirectoryThatHasStartedWithoutThem() {
        Shop shop = new Shop(new World(1, RecoveryTest.apart("payment"), Plant.NONE));
        shop.idle(20);
        Backups.Copy copy = shop.world.backups.take();
        shop.cutPower(() -> {});
        List<Integer> others = shop.world.plan.nodesOf("intake");
        others.forEach(shop.world.fleet.cluster()::kill);
        rollBack(shop.world, copy, "payment", () -> {});
        shop.idle(20);

        assertThat(shop.world
                        .fleet
                        .node(shop.world.plan.nodesOf("payment").getFirst())
                        .directory()
                        .isConfirmed())
                .isFalse();

        others.forEach(shop.world.fleet::startIfDead);
        shop.awaitRecovery();

        SeenOrder order = shop.placeHeldUpBy();
        shop.awaitRest();
        assertThat(shop.read(order).getCharge()).isEqualTo("charged");
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("oldStepSeeds", 6));
    }

    private static Plan storm(long seed, String step) {
        Plan drawn = LongStream.iterate(1000 * seed, next -> next + 1)
                .mapToObj(Plan::of)
                .filter(each -> each.founders().size() >= 6 && each.faults().contains(Fault.KILL))
                .findFirst()
                .orElseThrow();
        return drawn.with(RecoveryTest.apart(step).serviceNodes(), drawn.faults());
    }

    private static Backups.Copy copyFromTheMiddleOfAStorm(World world) {

        Backups.Copy[] copy = new Backups.Copy[1];
        world.simulation.loop().schedule(world.plan.storm().dividedBy(2), () -> copy[0] = world.backups.take());
        Run.weather(world);
        // Where a node has restarted since the copy, the start gate may ask for that.
        copy[0].disks().values().forEach(RestoreCount::mark);
        return copy[0];
    }

    /** The judge is told of this rollback, and holds it to what a restore promises. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRecoveryMendsAnIntakeThatGoesBackToTheMiddleOfAStorm(long seed) {
        SeedsTest.assertPassed(Run.of(seed, storm(seed, "intake"), Plant.NONE, world -> {
            world.backups.rollBackAlone(copyFromTheMiddleOfAStorm(world), "intake");
            world.recoveries.attend();
            world.awaitRecovery();
        }));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyPromiseHoldsIfAStepGoesBackToTheMiddleOfAStorm(long seed) {
        String step = List.of("payment", "stock", "shipping").get((int) (seed % 3));
        SeedsTest.assertPassed(Run.of(seed, storm(seed, step), Plant.NONE, world -> {
            rollBack(world, copyFromTheMiddleOfAStorm(world), step, () -> {});
            world.simulation.runUntil(
                    () -> world.fleet.inService().stream().allMatch(world.fleet::isReady), Duration.ofMinutes(1));
            Shop shop = new Shop(world);
            shop.idle(5);
            world.awaitRecovery();
            shop.post("/v1/replays", "{}");
            shop.idle(60);
            shop.get(Operators.DEAD_LETTERS)
                    .get("dead_letters")
                    .valueStream()
                    .filter(letter -> letter.get("error").asString().contains("its authorize must say has been lost"))
                    .forEach(letter -> {
                        assertThat(step).isEqualTo("payment");
                        shop.intervene("cancel", Operators.orderOf(letter));
                    });
        }));
    }

    private static void rollBack(World world, Backups.Copy copy, String step, Runnable whileDown) {
        Fleet fleet = world.fleet;
        List<Integer> nodes = world.backups.nodesOf(step, copy);
        nodes.forEach(fleet.cluster()::kill);
        world.simulation.runFor(Duration.ofSeconds(1));
        whileDown.run();
        fleet.closures().giveCause();
        fleet.leaders().forgetTerms(nodes);
        nodes.forEach(
                node -> fleet.putBack(node, Objects.requireNonNull(copy.disks().get(node)), false));
        nodes.forEach(fleet::startIfDead);
    }
}
