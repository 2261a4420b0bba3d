package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import larkspur.engine.transactions.TableByte;
import larkspur.engine.v1.StoredFence;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Falsifies one answer of a sound run, which the judge must then fail. */
class JudgeTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void anAnswerThatARestoreForgotHadToBeTrue() {
        assertFails("Before a restore, P15", shop -> forgetAnAnswer(shop, order -> order.setHold("held")));
    }

    @Test
    void aVersionThatARestoreForgotMustBePassed() {
        assertFails("its version did not rise", shop -> forgetAnAnswer(shop, order -> order.setVersion(1L << 60)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancelled", "rejected"})
    void anEndingThatARestoreForgotMustStand(String status) {
        assertFails(
                "a final status changed",
                shop -> forgetAnAnswer(shop, order -> order.setStatus(status).setStep("done")));
    }

    @Test
    void aCancellationMustStandEvenAfterARollbackThatWentUnseen() {
        assertFails("a final status changed", shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            Backups.Copy copy = shop.world.backups.take();
            falsify(
                    shop,
                    shop.ask(Clients.reading(order)),
                    seen -> seen.setStatus("cancelled").setStep("done"));
            shop.world.backups.rollBack(copy, shop::heal);
        });
    }

    /** The copy has the order stuck with no hold, and the providers have all that its lost replay did. */
    @Test
    void aReplayThatARestoreForgotExplainsTheHoldThatItMade() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            shop.idle(30);
            assertThat(shop.read(order).getHold()).isEqualTo("none");
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.idle(30);
            List<String> beforeTheRestore = shop.executed();
            shop.restore(copy);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getCharge, SeenOrder::getReplays, SeenOrder::getMayLackReplays)
                    .containsExactly("charged", 0, true);
            assertThat(shop.executed()).contains("capture").isEqualTo(beforeTheRestore);
        });
    }

    /** The history lacks the pass, so the order seems to have gone on by itself. */
    @Test
    void noCallMayFollowAWaitThatNobodyHasPassed() {
        assertFails(
                "nobody had passed it, and yet a provider got",
                shop -> shop.post(Clients.pathOf(waitingOrder(shop)) + "/waits/grace/pass", "{}"));
    }

    @Test
    void aRepeatMayDifferOnlyInAnAddressThatIsGone() {
        assertFails("its passes can't have led to", shop -> {
            SeenOrder order = waitingOrder(shop);
            shop.decide(moving(order));
            shop.awaitRest();
            shop.decide(Clients.erasing(order.getCustomer()));
            Exchange repeat = shop.decide(moving(order));
            assertThat(repeat.getProblem()).isEqualTo("address_not_kept");
            rewrite(
                    shop,
                    repeat,
                    other -> other.setHttpStatus(202)
                            .clearProblem()
                            .getReadBuilder()
                            .getAmendmentBuilder()
                            .addQuantities(99));
            readLater(shop, order);
        });
    }

    @Test
    void aRestoreExcusesNoAddressThatCameAfterIt() {
        assertFails("its passes can't have led to", shop -> {
            shop.place(1);
            shop.idle(1);
            shop.restore(shop.world.backups.take());
            SeenOrder order = waitingOrder(shop);
            shop.decide(moving(order));
            falsify(
                    shop,
                    readLater(shop, order),
                    seen -> seen.setAmended(seen.getAmended().toBuilder().clearShipTo()));
        });
    }

    @Test
    void aPassThatWasRefusedAsTooLateAmendsNothing() {
        assertFails("its passes can't have led to", shop -> {
            SeenOrder order = waitingOrder(shop);
            shop.fail("refuse book");
            Exchange pass = shop.decide(moving(order));
            shop.intervene("cancel", order);
            rewrite(
                    shop,
                    pass,
                    late -> late.setHttpStatus(409).setProblem("wait_closed").clearOrders());
        });
    }

    private static Exchange.Builder moving(SeenOrder order) {
        Contents.Address.Builder elsewhere = Contents.Address.newBuilder()
                .setName("Mover")
                .setLine1("2 Low Street")
                .setCity("Shelbyville")
                .setCountry("US");
        return Amenders.amending(order, "grace", AskedAmendment.newBuilder().setShipTo(elsewhere));
    }

    @Test
    void aWaitMayNeitherReopenNorTimeOutEarly() {
        Map.<String, UnaryOperator<SeenOrder.Builder>>of(
                        "went from passed to open",
                                seen -> seen.setWaits(
                                        0, seen.getWaits(0).toBuilder().setState("open")),
                        "no wait that cancels it can have timed out",
                                seen -> seen.setStatus("cancelled").setReason("wait_timed_out"))
                .forEach((finding, lie) -> assertFails(finding, shop -> {
                    SeenOrder order = waitingOrder(shop);
                    shop.decide(Clients.passing(order, "grace"));
                    falsify(shop, readLater(shop, order), lie);
                }));
    }

    @Test
    void aPassThatAmendsNothingMayNotBeRefusedAsAnAmendment() {
        assertFails("to pass it was wrongly answered 409", shop -> {
            SeenOrder order = waitingOrder(shop);
            shop.decide(Clients.passing(order, "grace"));
            Exchange repeat = shop.decide(Clients.passing(order, "grace"));
            List<Exchange> history = shop.world.clients.history();
            history.set(
                    history.indexOf(repeat),
                    repeat.toBuilder()
                            .clearOrders()
                            .setHttpStatus(409)
                            .setProblem("wait_passed")
                            .build());
        });
    }

    private static SeenOrder waitingOrder(Shop shop) {
        Exchange.Builder request = shop.world.shoppers.newOrder("customer-1");
        request.getPlaceBuilder()
                .getContentsBuilder()
                .addWaitsBuilder()
                .setName("grace")
                .setBefore("shipping")
                .setTimeoutMillis(3_600_000)
                .setThen("cancel");
        return shop.ask(request).getOrders(0);
    }

    @Test
    void anOrderOfTheCopyMayNotLoseItsBasket() {
        assertFails("P1 ", shop -> {
            Exchange placing = shop.place(1).getFirst();
            shop.idle(1);
            shop.restore(shop.world.backups.take());
            falsify(shop, placing, order -> order.setContentsDigest(Recollection.NO_BASKET));
        });
    }

    @Test
    void aShipmentMayNeitherVanishNorDouble() {
        for (UnaryOperator<SeenOrder.Builder> lie : List.<UnaryOperator<SeenOrder.Builder>>of(
                SeenOrder.Builder::clearShipments, seen -> seen.addShipments(seen.getShipments(0)))) {
            assertFails("P30 ", shop -> {
                SeenOrder order = shop.placeHeldUpBy();
                shop.decide(Clients.shipping(order, "parcel"));
                falsify(shop, readLater(shop, order), lie);
            });
        }
    }

    @Test
    void anErasedOrderMayNeitherShowItsAddressNorLoseItsLines() {
        List.<UnaryOperator<SeenOrder.Builder>>of(seen -> seen.setErased(false), seen -> seen.setContentsDigest(1))
                .forEach(lie -> assertFails("P31 ", shop -> {
                    SeenOrder order = shop.placeHeldUpBy();
                    shop.decide(Clients.erasing(order.getCustomer()));
                    falsify(shop, readLater(shop, order), lie);
                }));
    }

    @Test
    void noOrderMayReadAnUnknownCharge() {
        assertFails("charge unknown", shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            shop.cutPower(() -> {});
            falsify(shop, shop.ask(Clients.reading(order)), seen -> seen.setCharge("unknown"));
            shop.heal();
        });
    }

    @Test
    void aRefusalWhileAShardHasNoLeaderLowersTheFloorOfNoOther() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 2, 40, Duration.ofMinutes(15), Duration.ofSeconds(1), Plan.SMALL_LOG, 9);
        Consumer<Shop> refusedInAnElection = shop -> {
            shop.fail("refuse authorize");
            shop.place(3);
            shop.world.fleet.inService().forEach(shop.world.fleet.cluster()::kill);
            shop.world.fleet.leaders().noteLeaderlessShards();
            shop.world.simulation.runFor(Duration.ofMillis(1));
            inventARefusal(shop);
            shop.world.fleet.inService().forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
            shop.heal();
        };

        Shop.run(plan, Plant.NONE, refusedInAnElection);
        assertThatThrownBy(() -> Shop.run(plan, Plant.NONE, refusedInAnElection.andThen(JudgeTest::inventARefusal)))
                .hasMessageContaining("FAILED:\n- P8");
    }

    @Test
    void aSplitLowersTheFloorOnlyOfLaterRefusals() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 1, 40, Duration.ofMinutes(15), Duration.ofSeconds(1), Plan.SMALL_LOG, 20);
        Consumer<Shop> fillAQuarter = shop -> {
            shop.fail("refuse authorize");
            shop.place(12);
        };
        Consumer<Shop> split = shop -> {
            shop.splitTo(4);
            shop.idle(5);
        };
        Consumer<Shop> refuse = fillAQuarter.andThen(JudgeTest::inventARefusal).andThen(Shop::heal);

        Shop.run(plan, Plant.NONE, split.andThen(refuse));
        assertThatThrownBy(() -> Shop.run(plan, Plant.NONE, refuse.andThen(split)))
                .hasMessageContaining("FAILED:\n- P8");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void neitherHalfOfARecoveredShardMayCloseWithoutANewCause(int half) {
        Map<Integer, Store> halves = new HashMap<>();
        Plant keepingStores = new Plant() {
            @Override
            public Store store(Store store, Loop loop) {
                return new SameStore(store) {
                    @Override
                    public void put(ByteString key, ByteString value) {
                        super.put(key, value);
                        StoredFence fence = Closures.fenceIn(store);
                        halves.put(fence == null || fence.getName().isEmpty() ? 0 : 1, store);
                    }
                };
            }
        };

        assertThatThrownBy(() -> Shop.run(SMALL, keepingStores, shop -> {
                    shop.restore(shop.world.backups.take());
                    shop.splitTo(2);
                    shop.idle(5);
                    Store store = Objects.requireNonNull(halves.get(half));
                    StoredFence fence = Objects.requireNonNull(Closures.fenceIn(store));
                    store.put(
                            Closures.FENCE,
                            fence.toBuilder().setClosedReason("planted").build().toByteString());
                    shop.idle(5);
                }))
                .hasMessageContaining(half + " closed, though nothing had been rolled back: planted");
    }

    @Test
    void aKeyThatWasNeverRefusedMayNotBeAskedForAToken() {
        ByteString refusedKeys = intakeTable('z').concat(Bytes.ofByte('k'));
        Plant findingEveryKey = plant(store -> new SameStore(store) {
            @Override
            public @Nullable ByteString get(ByteString key) {
                List<ByteString> any = new ArrayList<>();
                if (key.startsWith(refusedKeys)) {
                    scan(refusedKeys, Bytes.after(refusedKeys), (_, row) -> !any.add(row));
                }
                return any.isEmpty() ? super.get(key) : any.getFirst();
            }
        });
        Plan plan = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 10);
        Consumer<Shop> script = shop -> {
            assertThat(shop.refund(shop.placeHeldUpBy("refuse authorize"), "early", 1)
                            .getProblem())
                    .isEqualTo("not_charged");
            shop.heal();
            shop.place(8);
        };

        Shop.run(plan, Plant.NONE, script);
        assertThatThrownBy(() -> Shop.run(plan, findingEveryKey, script))
                .hasMessageContaining("got stale_token, though it was never refused");
    }

    @Test
    void aChangeOfRegionsExplainsOnlyALookUpThatFollowsItAndLeadsToACall() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            long change = shop.world.story.micros();
            shop.world.providers.list(0);
            BiFunction<String, Integer, Call> call = (operation, after) -> Call.newBuilder()
                    .setOrder("o1")
                    .setOperation(operation)
                    .setReceivedMicros(change + after)
                    .build();
            IntFunction<Optional<String>> lookedUp = at -> shop.world.lookUps.judge(
                    List.of(call.apply("capture", -2), call.apply("refund", 2), call.apply("lookup", at)));

            assertThat(lookedUp.apply(1)).isEmpty();
            assertThat(lookedUp.apply(-1)).isPresent();
            assertThat(lookedUp.apply(3)).isPresent();
        });
    }

    @Test
    void aPowerCutMayLoseNoDeadLetter() {
        Plant losingLetters = plant(store -> {
            if (store.isColdStart()) {
                store.deleteRange(intakeTable('d'), Bytes.after(intakeTable('d')));
            }
            return store;
        });

        assertThatThrownBy(() -> Shop.run(SMALL, losingLetters, shop -> {
                    shop.placeHeldUpBy("refuse authorize");
                    shop.idle(30);
                    shop.heal();
                    shop.world.restartsAtRest = true;
                }))
                .hasMessageContaining("A power cut changed the dead letters");
    }

    @Test
    void aSplitThatWasGrantedMustHappen() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            shop.takeDown(Provider.values());
            shop.world.splits.askFor(2);
            shop.idle(5);
            assertThat(shop.world.splits.judge()).contains("The shards were to split to 2, but there are 1");
            shop.heal();
        });
    }

    @Test
    void aSplitThatOnlyATwinGrantedIsAskedForAgain() {
        Shop.run(SMALL, new AbsentWitnesses(), shop -> {
            shop.awaitRest();
            shop.takeDown(Provider.values());
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.world.clients.shareWith(twin, 1);
            shop.world.splits.askFor(2);
            shop.idle(10);
            assertThat(shop.world.splits.judge()).isEmpty();
            assertThat(shop.world.story.lines()).anyMatch(line -> line.endsWith("the twin's shards are to split to 2"));

            shop.world.backups.stopTwin(twin);
            shop.idle(15);
            assertThat(shop.world.splits.judge()).contains("The shards were to split to 2, but there are 1");
            shop.heal();
        });
    }

    private static ByteString intakeTable(char table) {
        return Bytes.ofByte(TableByte.of(Plan.SERVICES.indexOf("intake"), table));
    }

    private static Plant plant(UnaryOperator<Store> wrap) {
        return new Plant() {
            @Override
            public Store store(Store store, Loop loop) {
                return wrap.apply(store);
            }
        };
    }

    private static void forgetAnAnswer(Shop shop, UnaryOperator<SeenOrder.Builder> change) {
        SeenOrder order = shop.placeHeldUpBy("refuse authorize");
        Backups.Copy copy = shop.world.backups.take();
        shop.idle(1);
        falsify(shop, shop.ask(Clients.reading(order)), change);
        shop.restore(copy);
    }

    private static Exchange readLater(Shop shop, SeenOrder order) {
        shop.idle(1);
        return shop.ask(Clients.reading(order));
    }

    private static void falsify(Shop shop, Exchange answer, UnaryOperator<SeenOrder.Builder> change) {
        rewrite(shop, answer, lie -> lie.setOrders(0, change.apply(answer.getOrders(0).toBuilder())));
    }

    private static void rewrite(Shop shop, Exchange answer, Consumer<Exchange.Builder> change) {
        Exchange.Builder lie = answer.toBuilder();
        change.accept(lie);
        List<Exchange> history = shop.world.clients.history();
        history.set(history.indexOf(answer), lie.build());
    }

    private static void inventARefusal(Shop shop) {
        long now = shop.world.story.micros();
        shop.world
                .clients
                .history()
                .add(shop.world
                        .shoppers
                        .newOrder("customer-8")
                        .setSentMicros(now)
                        .setAnsweredMicros(now)
                        .setHttpStatus(503)
                        .setProblem("backlog_full")
                        .build());
    }

    private static void assertFails(String finding, Consumer<Shop> script) {
        Run run = Run.of(1, SMALL, Plant.NONE, world -> {
            Shop shop = new Shop(world);
            shop.awaitNodes();
            script.accept(shop);
        });

        assertThat(run.failures()).as(run::report).anyMatch(failure -> failure.contains(finding));
    }
}
