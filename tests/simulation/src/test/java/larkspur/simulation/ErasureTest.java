package larkspur.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import larkspur.api.Cluster;
import larkspur.api.Topology;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.SecondCopies;
import larkspur.archive.StoreAddress;
import larkspur.intake.v1.ErasureStep;
import larkspur.intake.v1.Request;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Disk;
import larkspur.platform.Seal;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Erasure in the API, the logs and the archive. The simulated rows have no files, so {@code ErasureIT} reads those. */
class ErasureTest {
    private static final String ERASED = "customer-1";
    private static final String KEPT = "customer-2";
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final int WITHIN_SECONDS = 60;

    @Test
    void anUnfinishedOrderOnALaterPageOrAPendingRefundLeavesEveryOrderAsItIs() {
        run(shop -> {
            shop.fail("refuse book");
            SeenOrder oldest = place(shop, ERASED, 1).getFirst().getOrders(0);
            shop.idle(15);
            shop.heal();
            shop.idle(15);
            List<Exchange> later = place(shop, ERASED, 120);
            shop.awaitRest();
            assertThat(erase(shop, ERASED).getProblem()).isEqualTo("not_erasable");

            shop.intervene("replay", oldest);
            shop.awaitRest();
            shop.fail("refuse refund");
            shop.refund(oldest, "return", 1);
            assertThat(erase(shop, ERASED).getProblem()).isEqualTo("not_erasable");
            assertThat(shop.read(later)).noneMatch(SeenOrder::getErased);

            shop.heal();
            shop.idle(60);
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            assertThat(shop.read(later)).allMatch(SeenOrder::getErased);
            assertThat(shop.read(oldest).getErased()).isTrue();
        });
    }

    @Test
    void anErasedOrderKeepsItsKeyAndTakesRefundsAndShipmentsWhileALaterOrderIsWhole() {
        run(shop -> {
            Exchange placed = archiveOrdersOfBoth(shop, 1).getFirst();
            SeenOrder order = placed.getOrders(0);
            erase(shop, ERASED);
            awaitArchived(shop);
            Exchange.Builder otherContent = shop.world.shoppers.newOrder(ERASED);
            otherContent.getPlaceBuilder().setKey(placed.getPlace().getKey());

            assertThat(shop.decide(otherContent).getProblem()).isEqualTo("key_reused");
            assertThat(shop.repeat(placed).getOrdersList()).containsExactly(shop.read(order));
            assertThat(shop.decide(Clients.shipping(order, "a")).getOrders(0).getErased())
                    .isTrue();
            assertThat(shop.refund(order, "return", 0).getHttpStatus()).isEqualTo(202);
            List<Exchange> later = place(shop, ERASED, 1);
            shop.idle(WITHIN_SECONDS);
            assertThat(shop.read(later)).noneMatch(SeenOrder::getErased);
            assertThat(shop.decide(Clients.shipping(order, "a")).getReplayed()).isTrue();
            assertThat(shop.get("/v1/actions").at("/actions/0/verb").asString()).isEqualTo("erase");
        });
    }

    @Test
    void aFailedCaptureKeepsItsTokenUntilItIsDismissed() {
        run(shop -> {
            shop.world.providers.overstateHolds();
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':30}");
            SeenOrder order = shop.placeHeldUpBy("refuse capture");
            shop.idle(35);
            shop.heal();
            shop.idle(60);
            assertThat(shop.read(order).getCharge()).isEqualTo("failed");
            assertThat(erase(shop, ERASED).getProblem()).isEqualTo("not_erasable");
            assertThat(shop.world.fleet.leaders().rowsWith("tok_")).isNotEmpty();

            shop.intervene("dismiss", order);

            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            assertThat(shop.world.fleet.leaders().rowsWith("tok_")).isEmpty();
        });
    }

    /** A check's retry comes at a random time, so this takes several orders. */
    @Test
    void noStockCheckSendsMetadataAfterTheErasure() {
        List<String> sentAfterwards = new ArrayList<>();
        run(shop -> {
            Providers providers = shop.world.providers;
            providers.put(Provider.WAREHOUSE, "stock/GONE", "{'units':0}");
            buyWhatIsGone(shop, KEPT);
            shop.awaitRest();
            shop.fail("refuse check");
            for (int round = 0; round < 20; round++) {
                shop.intervene("cancel", buyWhatIsGone(shop, ERASED));
                shop.world.simulation.runFor(Duration.ofMillis(50));
                assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
                int before = providers.get(Provider.WAREHOUSE, "ledger").size();
                shop.idle(1);
                providers.get(Provider.WAREHOUSE, "ledger").stream()
                        .skip(before)
                        .forEach(sentAfterwards::add);
            }
            shop.heal();
        });

        assertThat(sentAfterwards).noneMatch(call -> call.contains(secretOf(ERASED)));
    }

    private static SeenOrder buyWhatIsGone(Shop shop, String customer) {
        Exchange.Builder order = orderWithSecrets(shop, customer);
        order.getPlaceBuilder().getContentsBuilder().getLinesBuilder(0).setSku("GONE");
        return shop.ask(order).getOrders(0);
    }

    @Test
    void newsOfAnUndoThatOutlastedTheErasureBringsNothingBack() {
        run(shop -> {
            shop.fail("refuse release");
            Exchange.Builder undeliverable = orderWithSecrets(shop, ERASED);
            undeliverable
                    .getPlaceBuilder()
                    .getContentsBuilder()
                    .getShipToBuilder()
                    .setPostalCode("00000");
            SeenOrder order = shop.ask(undeliverable).getOrders(0);
            shop.idle(3);
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);

            shop.world.providers.loseKeysOf("release");
            shop.heal();
            shop.await(Operators.DEAD_LETTERS, page -> !page.get("dead_letters").isEmpty());
            shop.world.providers.loseKeysOf();
            shop.intervene("replay", order);
            shop.idle(5);

            assertThat(shop.executed()).contains("release");
            assertThat(shop.world.fleet.leaders().rowsWith(secretOf(ERASED))).isEmpty();
        });
    }

    @Test
    void anOrderThatWasCancelledInAnOutageLeavesTheLogsWhilePaymentIsStillDown() {
        AtomicBoolean inALog = new AtomicBoolean();
        run(shop -> {
            shop.takeDown(Provider.PAYMENT);
            SeenOrder order = place(shop, ERASED, 1).getFirst().getOrders(0);
            shop.idle(3);
            shop.intervene("cancel", order);
            shop.idle(10);
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(2 * WITHIN_SECONDS);
            inALog.set(logText(shop).contains(secretOf(ERASED)));

            shop.heal();
            shop.idle(3 * WITHIN_SECONDS);
            assertThat(logText(shop).contains(secretOf(ERASED)))
                    .as("once payment is back")
                    .isFalse();
        });

        assertThat(inALog).isFalse();
    }

    @Test
    void anErasureWhoseLeaderDiesIsNotRefusedOnceItHasErased() {
        run(shop -> {
            List<List<Exchange>> answersOnceErased = new ArrayList<>();
            for (int round = 0; round < 40; round++) {
                SeenOrder order = place(shop, ERASED, 1).getFirst().getOrders(0);
                shop.awaitRest();
                shop.fail("refuse book");
                int leader = shop.get("/v1/topology").at("/shards/0/nodes/0").asInt();
                List<Exchange> answers = new ArrayList<>();
                shop.world.clients.shop(Clients.erasing(ERASED), answers::add);
                shop.world.simulation.runFor(Duration.ofNanos(100_000L * round));
                shop.world.clients.shop(shop.world.shoppers.newOrder(ERASED), _ -> {});
                shop.world.fleet.cluster().kill(leader);
                shop.idle(3);

                if (shop.read(order).getErased()) {
                    answersOnceErased.add(answers);
                }
                shop.heal();
                shop.world.fleet.startIfDead(leader);
                shop.awaitNodes();
            }
            // A client that has asked the leader itself hears nothing until it gives up.
            shop.idle(10);
            assertThat(answersOnceErased)
                    .isNotEmpty()
                    .noneMatch(answers -> answers.getFirst().getHttpStatus() == 409);
        });
    }

    @ParameterizedTest
    @EnumSource(ObjectStores.Trouble.class)
    void everyCopyLeavesTheFilesThroughAPowerCutAndTroubleWithTheArchive(ObjectStores.Trouble trouble) {
        run(shop -> {
            List<Exchange> placed = archiveOrdersOfBoth(shop, 110);
            // This leaves an outdated copy, which no index names for long.
            shop.decide(Clients.shipping(placed.getFirst().getOrders(0), "a"));
            awaitArchived(shop);
            place(shop, ERASED, 1);
            shop.awaitRest();
            assertThat(List.of(archiveText(shop), logText(shop)))
                    .map(text -> text.contains(secretOf(ERASED)))
                    .containsOnly(true);

            erase(shop, ERASED);
            shop.idle(17);
            PLAN.founders().forEach(node -> shop.world.objectStores.begin(node, trouble));
            shop.idle(15);
            shop.cutPower(() -> PLAN.founders().forEach(shop.world.objectStores::end));
            shop.idle(WITHIN_SECONDS);

            assertThat(archiveText(shop).contains(secretOf(KEPT))).isTrue();
            assertThat(archiveText(shop).contains(secretOf(ERASED)))
                    .as("in the archive")
                    .isFalse();
            assertThat(logText(shop).contains(secretOf(ERASED))).as("in a log").isFalse();
        });
    }

    @Test
    void aBackupFromBeforeTwoErasuresStillFindsEveryOrderInTheReplacedFiles() {
        run(shop -> {
            List<Exchange> placed = archiveOrdersOfBoth(shop, 20);
            Backups.Copy copy = shop.world.backups.take();
            for (String customer : List.of(ERASED, KEPT)) {
                erase(shop, customer);
                shop.idle(WITHIN_SECONDS);
            }

            shop.restore(copy);
            List.of(ERASED, KEPT).forEach(customer -> erase(shop, customer));

            assertThat(shop.read(placed)).hasSize(20).allMatch(SeenOrder::getErased);
        });
    }

    @Test
    void theFilesUnderTheIdFromBeforeARestoreAreSweptToo() {
        run(shop -> {
            place(shop, KEPT, 1);
            Backups.Copy copy = shop.world.backups.take();
            archiveOrdersOfBoth(shop, 3);
            shop.restore(copy);
            archiveAfter(shop, Duration.ofSeconds(2));
            awaitArchived(shop);
            assertThat(shop.world.objectStores.files().keySet())
                    .filteredOn(name -> name.endsWith("/label"))
                    .hasSizeGreaterThan(1);

            erase(shop, ERASED);
            shop.idle(WITHIN_SECONDS);

            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
        });
    }

    @Test
    void aWriterThatStandsStillAcrossTheSweepBeforeItsUploadBeginsWritesNoErasedData() {
        run(shop -> {
            place(shop, KEPT, 1);
            archiveAfter(shop, Duration.ofSeconds(2));
            awaitArchived(shop);
            place(shop, ERASED, 1);
            shop.world.objectStores.delayWrites(Duration.ofSeconds(40));
            shop.idle(4);
            shop.world.objectStores.delayWrites(Duration.ZERO);

            erase(shop, ERASED);

            assertNeverInArchive(shop);
        });
    }

    @Test
    void aWriterThatStandsStillAcrossTheSweepJustBeforeItsWriteWritesNoErasedData() {
        run(shop -> {
            place(shop, KEPT, 1);
            archiveAfter(shop, Duration.ofSeconds(2));
            awaitArchived(shop);
            place(shop, ERASED, 1);
            shop.world.objectStores.afterEachUploadBegins(
                    () -> shop.world.objectStores.delayWrites(Duration.ofSeconds(40)));
            shop.idle(5);
            shop.world.objectStores.afterEachUploadBegins(() -> {});
            shop.world.objectStores.delayWrites(Duration.ZERO);

            erase(shop, ERASED);

            assertNeverInArchive(shop);
            assertThat(failedWrites(shop)).as("alarms for the cancelled upload").isZero();
        });
    }

    @Test
    void aListOfErasedOrdersGoesOnPastAPageOfTheirLargerCopies() {
        run(shop -> {
            for (int order = 0; order < 16; order++) {
                Exchange.Builder large = shop.world.shoppers.newOrder(ERASED);
                for (int key = 0; key < 50; key++) {
                    large.getPlaceBuilder().getContentsBuilder().putMetadata("note-" + (10 + key), "x".repeat(500));
                }
                shop.ask(large);
            }
            archiveAfter(shop, Duration.ofSeconds(2));
            awaitArchived(shop);
            archiveAfter(shop, Duration.ofHours(1));

            shop.world.clients.shop(Clients.erasing(ERASED), _ -> {});
            // The judge finds any walk that ends early while only the newest orders have been erased.
            for (int walk = 0; walk < 10; walk++) {
                shop.world.shoppers.walk(ERASED, 100, _ -> {});
                shop.world.simulation.runFor(Duration.ofMillis(100));
            }
        });
    }

    @Test
    void anErasureWaitsForADamagedFileAndKeepsTheAlarmOn() {
        run(shop -> {
            archiveOrdersOfBoth(shop, 3);
            Map<String, byte[]> files = shop.world.objectStores.files();
            Map<String, byte[]> sound = Map.copyOf(files);
            erase(shop, ERASED);
            files.replaceAll(
                    (name, bytes) -> name.contains("/orders/") && sound.containsKey(name) ? new byte[1] : bytes);
            shop.idle(3 * WITHIN_SECONDS);
            long failures = failedWrites(shop);
            shop.idle(WITHIN_SECONDS);
            assertThat(failedWrites(shop)).isGreaterThan(failures);

            shop.cutPower(() -> files.putAll(sound));
            shop.idle(WITHIN_SECONDS);

            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
        });
    }

    @Test
    void anOriginalThatAMoveCopiesBesideItsReplacementIsSweptAgain() {
        run(shop -> {
            archiveOrdersOfBoth(shop, 3);
            Map<String, byte[]> copy = new HashMap<>(shop.world.objectStores.files());
            erase(shop, ERASED);
            shop.idle(WITHIN_SECONDS);
            copy.putAll(shop.world.objectStores.files());

            ArchiveMoveTest.putBack(shop, copy);
            shop.idle(WITHIN_SECONDS);

            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
        });
    }

    @Test
    void aSweepThatLearnsOfAMoveDuringItsLastReadDeletesNothingInTheNewPlace() {
        run(shop -> {
            ObjectStores stores = shop.world.objectStores;
            archiveOrdersOfBoth(shop, 1);
            Map<String, byte[]> copy = Map.copyOf(stores.files());
            stores.filesElsewhere().putAll(copy);
            Consumer<ArchiveSettings> follow = settings -> PLAN.founders()
                    .forEach(node -> shop.world.fleet.node(node).archive().follow(settings, StoreAddress.NONE));
            AtomicInteger readsOfReplacements = new AtomicInteger();
            stores.duringEachRead(name -> {
                if (name.matches(".*/\\w{32}/../.*") && readsOfReplacements.incrementAndGet() == 2) {
                    follow.accept(new ArchiveSettings(
                            StoreAddress.ofFolder(ObjectStores.ELSEWHERE), Duration.ofHours(1), true));
                }
            });

            erase(shop, ERASED);
            shop.idle(WITHIN_SECONDS);

            assertThat(readsOfReplacements).hasValueGreaterThanOrEqualTo(2);
            assertThat(stores.filesElsewhere()).containsOnlyKeys(copy.keySet());
            follow.accept(stores.settings());
            shop.idle(WITHIN_SECONDS);
        });
    }

    @Test
    void aSlowArchiveLetsAnErasureThroughThoughNoCallerWaitsForAllOfIt() {
        run(shop -> {
            List<Exchange> placed = archiveOrdersOfBoth(shop, 12);
            slowDown(shop);
            int status = erase(shop, ERASED).getHttpStatus();
            PLAN.founders().forEach(shop.world.objectStores::end);

            assertThat(status).isEqualTo(202);
            assertThat(shop.read(placed)).allMatch(SeenOrder::getErased);
        });
    }

    @Test
    void anErasureStopsOnceItsCallerHasGone() {
        run(shop -> {
            List<Exchange> placed = archiveOrdersOfBoth(shop, 12);
            slowDown(shop);
            shop.world.clients.shop(Clients.erasing(ERASED), _ -> {});
            shop.idle(60);
            PLAN.founders().forEach(shop.world.objectStores::end);

            assertThat(shop.read(placed)).map(SeenOrder::getErased).contains(true, false);
        });
    }

    @Test
    void aCopyIsTakenBackThoughOtherOrdersWereArchivedSinceButNotOnceItIsOutdated() {
        run(shop -> {
            SeenOrder order = archiveOrdersOfBoth(shop, 1).getFirst().getOrders(0);
            ErasureStep first = ErasureStep.newBuilder().setCustomer(ERASED).build();
            ErasureStep outdated = takeStep(shop, first);
            shop.refund(order, "return", 1);
            awaitArchived(shop);
            ErasureStep latest = takeStep(shop, outdated);
            assertThat(shop.read(order).getErased()).isFalse();

            place(shop, ERASED, 1);
            awaitArchived(shop);
            takeStep(shop, latest);
            assertThat(shop.read(order).getErased()).isTrue();
            assertThat(shop.read(order).getRefundsList()).hasSize(1);
        });
    }

    @Test
    void anArchivedOrdersErasureOutlastsARestoreOfTheNodesAndOfTheFiles() {
        run(shop -> {
            List<Exchange> placed = archiveOrdersOfBoth(shop, 3);
            Map<String, byte[]> files = Map.copyOf(shop.world.objectStores.files());
            Backups.Copy copy = shop.world.backups.take();
            erase(shop, ERASED);

            for (int restores = 0; restores < 2; restores++) {
                shop.restore(copy);
                assertThat(shop.read(placed)).allMatch(SeenOrder::getErased);
                shop.idle(WITHIN_SECONDS);
                assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
                putBackUnannounced(shop, files);
            }
        });
    }

    @Test
    void anErasureThatNoProviderHasNotedTakesEffectButGetsNo202UntilOneHas() {
        run(shop -> {
            List<Exchange> placed = place(shop, ERASED, 1);
            shop.awaitRest();
            Backups.Copy before = shop.world.backups.take();
            shop.takeDown(Provider.PAYMENT, Provider.WAREHOUSE);
            assertThat(shop.askOnce(Clients.erasing(ERASED)).getHttpStatus()).isEqualTo(503);
            assertThat(shop.read(placed)).allMatch(SeenOrder::getErased);

            shop.heal();
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.restore(before);
            assertThat(shop.read(placed)).allMatch(SeenOrder::getErased);
        });
    }

    @Test
    void anOrderWhoseNoteARestoreHasLostGetsOneBeforeTheArchiveErasesIt() {
        run(shop -> {
            Exchange.Builder older = orderWithSecrets(shop, ERASED);
            older.getPlaceBuilder()
                    .setPaymentToken("tok_old")
                    .getContentsBuilder()
                    .getLinesBuilder(0)
                    .setSku("OLD");
            SeenOrder unnoted = shop.ask(older).getOrders(0);
            place(shop, ERASED, 1);
            shop.awaitRest();
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse','match':'tok_old'}]");
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[{'fault':'refuse','match':'OLD'}]");
            assertThat(shop.askOnce(Clients.erasing(ERASED)).getHttpStatus()).isEqualTo(503);
            shop.restore(copy);
            assertThat(shop.read(unnoted).getErased()).isFalse();

            archiveAfter(shop, Duration.ofSeconds(2));
            awaitArchived(shop);

            assertThat(shop.read(unnoted).getErased()).isTrue();
            shop.restore(copy);
            assertThat(shop.read(unnoted).getErased()).isTrue();
        });
    }

    @Test
    void filesThatArePutBackInPlaceOfTheirReplacementsAreSweptUnasked() {
        run(shop -> {
            archiveOrdersOfBoth(shop, 3);
            Map<String, byte[]> files = Map.copyOf(shop.world.objectStores.files());
            erase(shop, ERASED);
            shop.idle(2 * WITHIN_SECONDS);

            putBackUnannounced(shop, files);
            assertThat(archiveText(shop).contains(secretOf(ERASED))).isTrue();
            shop.idle(WITHIN_SECONDS);
            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
            assertThat(archiveText(shop).contains(secretOf(KEPT))).isTrue();
        });
    }

    @Test
    void aSweepReadsOnlyTheFilesThatMayHoldANewlyErasedCustomer() {
        run(shop -> {
            shop.world.objectStores.checkEvery(Duration.ofDays(7));
            archiveAfter(shop, Duration.ofSeconds(2));
            Map<String, Set<String>> filesOf = new HashMap<>();
            for (String customer : List.of(ERASED, KEPT)) {
                Set<String> before = filesOfOrders(shop);
                place(shop, customer, 2);
                awaitArchived(shop);
                filesOf.put(
                        customer,
                        filesOfOrders(shop).stream()
                                .filter(not(before::contains))
                                .collect(toSet()));
            }
            shop.idle(WITHIN_SECONDS);
            Set<String> read = new HashSet<>();
            shop.world.objectStores.duringEachRead(read::add);

            erase(shop, ERASED);
            shop.idle(2 * WITHIN_SECONDS);
            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
            assertThat(read).containsAll(filesOf.get(ERASED)).doesNotContainAnyElementsOf(filesOf.get(KEPT));

            read.clear();
            shop.idle(2 * WITHIN_SECONDS);
            assertThat(read).noneMatch(name -> name.contains("/orders/"));
        });
    }

    /** Its summary says that it was clean, but that was before this erasure. */
    @Test
    void aFileThatWasAwayThroughoutAnErasuresSweepIsCleanedOnceItIsBack() {
        run(shop -> {
            archiveOrdersOfBoth(shop, 2);
            erase(shop, KEPT);
            shop.idle(WITHIN_SECONDS);
            erase(shop, ERASED);
            Map<String, byte[]> files = Map.copyOf(shop.world.objectStores.files());
            shop.world.objectStores.files().keySet().removeAll(filesOfOrders(shop));
            shop.idle(WITHIN_SECONDS);

            shop.world.objectStores.files().putAll(files);
            assertThat(archiveText(shop)).contains(secretOf(ERASED));
            shop.idle(WITHIN_SECONDS);

            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
        });
    }

    private static Set<String> filesOfOrders(Shop shop) {
        return shop.world.objectStores.files().keySet().stream()
                .filter(name -> name.contains("/orders/"))
                .collect(toSet());
    }

    @Test
    void anErasureReachesTheSecondCopiesAlsoIfTheBackupWasOffMeanwhile() {
        run(shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            archiveOrdersOfBoth(shop, 3);
            assertThat(FeedTest.change(shop, Map.of("backup", "off"))).isEqualTo(new Topology.Done());
            erase(shop, ERASED);
            shop.idle(WITHIN_SECONDS);
            assertThat(secondCopiesText(shop)).contains(secretOf(ERASED));

            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            assertNeverInArchive(shop);

            assertThat(secondCopiesText(shop)).contains(secretOf(KEPT)).doesNotContain(secretOf(ERASED));
            erase(shop, KEPT);
            shop.idle(WITHIN_SECONDS);
            assertThat(secondCopiesText(shop) + archiveText(shop))
                    .contains(KEPT)
                    .doesNotContain(secretOf(KEPT));
        });
    }

    @Test
    void anArchiveThatIsMountedInPlaceOfAHungOneIsSwept() {
        run(shop -> {
            archiveOrdersOfBoth(shop, 1);
            erase(shop, ERASED);
            PLAN.founders().forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.HANGING));
            shop.idle(30);
            shop.world.objectStores.remount();

            shop.idle(WITHIN_SECONDS);
            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
        });
    }

    @Test
    void aBackupThatHangsKeepsNoCopyOfTheRowsOnTheNodes() {
        run(shop -> {
            BackupTest.turnOn(shop, Duration.ofSeconds(70), false);
            Supplier<List<String>> exports = () -> PLAN.founders().stream()
                    .flatMap(node -> shop.world.fleet.cluster().disk(node).list("stores/exports").stream())
                    .toList();
            place(shop, ERASED, 1);
            shop.idle(10);
            shop.world.backupStore.delayBulk(Duration.ofDays(1));
            for (int seconds = 0; exports.get().isEmpty(); seconds++) {
                assertThat(seconds).isLessThan(100);
                shop.idle(1);
            }

            erase(shop, ERASED);
            shop.idle(WITHIN_SECONDS);
            assertThat(exports.get()).isEmpty();
        });
    }

    @Test
    void anErasureOutlastsARecoveryWithoutTheProvidersLists() {
        SeenOrder seen = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            Backups.Copy copy = shop.world.backups.take();
            erase(shop, order.getCustomer());
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);

            shop.world.recoveries.forgetLostOrders();
            shop.restore(copy);
            return shop.read(order);
        });

        assertThat(seen.getErased()).isTrue();
    }

    /** The orders that are placed after the copy are in no list but that of the erasures, and are found in files that were put back. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void soDoesThatOfArchivedOrders(boolean placedBeforeCopy, boolean archivedBeforeCopy) {
        List<SeenOrder> seen = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            eraseWithinAMinute(shop);
            archiveOrdersOfBoth(shop, 1);
            archiveAfter(shop, Duration.ofSeconds(archivedBeforeCopy ? 2 : 40));
            List<Exchange> placed = new ArrayList<>(place(shop, ERASED, placedBeforeCopy ? 2 : 0));
            shop.idle(20);
            Backups.Copy copy = shop.world.backups.take();
            placed.addAll(place(shop, ERASED, placedBeforeCopy ? 0 : 2));
            Exchange.Builder declined = orderWithSecrets(shop, ERASED);
            declined.getPlaceBuilder().setPaymentToken("tok_decline");
            placed.add(shop.ask(declined));
            shop.idle(40);
            awaitArchived(shop);
            Map<String, byte[]> files = Map.copyOf(shop.world.objectStores.files());
            erase(shop, ERASED);
            putBackUnannounced(shop, files);
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);

            shop.world.recoveries.forgetLostOrders();
            shop.restore(copy);
            List<SeenOrder> read = shop.read(placed);
            shop.idle(2 * WITHIN_SECONDS);
            assertThat(archiveText(shop).contains(secretOf(ERASED))).isFalse();
            assertThat(shop.world.fleet.leaders().rowsWith(secretOf(ERASED))).isEmpty();
            return read;
        });

        assertThat(seen).hasSize(3).allMatch(SeenOrder::getErased);
    }

    /** Only the note of its erasure is listed. Nothing has the key of an order that was never archived. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aLostOrderThatWasErasedKeepsItsTotalThoughItsOtherCallsAreDeleted(boolean archived) {
        BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            archiveAfter(shop, Duration.ofSeconds(archived ? 2 : 3600));
            shop.idle(5);
            Backups.Copy copy = shop.world.backups.take();
            Exchange placed = place(shop, ERASED, 1).getFirst();
            shop.idle(20);
            erase(shop, ERASED);
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);

            shop.world.recoveries.forgetLostOrders();
            shop.restore(copy);

            SeenOrder order = shop.read(placed.getOrders(0));
            assertThat(order.getTotal())
                    .isPositive()
                    .isEqualTo(placed.getOrders(0).getTotal());
            assertThat(shop.refund(order, "return", 1).getHttpStatus()).isEqualTo(202);
            shop.awaitRest();
            assertThat(shop.read(order).getAmountRefunded()).isOne();
            if (archived) {
                assertThat(shop.repeat(placed).getOrders(0).getId()).isEqualTo(order.getId());
            }
            return order;
        });
    }

    @Test
    void anErasureReachesTheFilesUnderAnIdThatARestoreHasForgotten() {
        String left = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            eraseWithinAMinute(shop);
            Backups.Copy withoutLabel = shop.world.backups.take();
            archiveOrdersOfBoth(shop, 1);
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);
            shop.world.recoveries.forgetLostOrders();
            shop.restore(withoutLabel);
            archiveAfter(shop, Duration.ofSeconds(2));
            shop.idle(10);

            place(shop, ERASED, 1);
            shop.awaitRest();
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(WITHIN_SECONDS);
            return archiveText(shop);
        });

        assertThat(left.contains(secretOf(KEPT))).isTrue();
        assertThat(left.contains(secretOf(ERASED))).isFalse();
    }

    /** An order that may have been booked can't be erased yet. */
    @ParameterizedTest
    @CsvSource({"lose_reply reserve, 202", "refuse book, 202", "lose_reply book, 409"})
    void anUndoThatTheWarehouseDoesNotAnswerKeepsNoErasedDataOnTheNodes(String fault, int status) {
        run(shop -> {
            shop.fail(fault, "refuse lookup", "refuse unbook", "refuse release");
            SeenOrder order = place(shop, ERASED, 1).getFirst().getOrders(0);
            shop.idle(1);
            shop.intervene("cancel", order);
            shop.idle(20);

            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(status);
            shop.idle(2 * WITHIN_SECONDS);

            if (status == 202) {
                assertThat(shop.world.fleet.leaders().rowsWith(secretOf(ERASED)))
                        .isEmpty();
                assertThat(logText(shop).contains(secretOf(ERASED)))
                        .as("in a log")
                        .isFalse();
            }
            shop.heal();
        });
    }

    @Test
    void erasedDataStaysInTheBackupUntilItsFilesExpire() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            eraseWithinAMinute(shop);
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            place(shop, ERASED, 1);
            shop.awaitRest();
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(3 * WITHIN_SECONDS);
            assertThat(backedUpFilesWithErasedData(shop)).isNotEmpty();

            assertThat(FeedTest.change(shop, Map.of("backup_keep", "1m"))).isEqualTo(new Topology.Done());
            for (int hour = 0; hour < 3; hour++) {
                shop.idle(120);
                place(shop, Fleet.POISONED_CUSTOMER, 1);
            }
            assertThat(backedUpFilesWithErasedData(shop)).isEmpty();
        });
    }

    private static List<String> backedUpFilesWithErasedData(Shop shop) {
        return shop.world.backupStore.files().entrySet().stream()
                .filter(file -> backedUpText(file.getKey(), file.getValue()).contains(secretOf(ERASED)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The renewal has voided the hold, so the order is finished before its cancellation has come round to payment. */
    @Test
    void theTokenOfAParkedRenewalLeavesTheRowsThoughTheUnbookingFails() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':100}");
            Exchange.Builder placing = WaitsTest.waiting(shop, ERASED, "confirm", Duration.ofDays(1), "cancel");
            placing.getPlaceBuilder().setPaymentToken("tok_" + secretOf(ERASED));
            SeenOrder order = shop.ask(placing).getOrders(0);
            shop.idle(5);
            shop.fail("refuse authorize", "refuse unbook");
            shop.idle(110);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            assertThat(shop.world.fleet.leaders().rowsWith(secretOf(ERASED))).isNotEmpty();

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(5);
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(5);

            assertThat(shop.world.fleet.leaders().rowsWith(secretOf(ERASED))).isEmpty();
            shop.heal();
        });
    }

    @Test
    void metadataLeavesTheRowsWhileTheFeedIsDown() {
        Topic topic = new Topic(1);
        boolean kept = Shop.outcome(PLAN, topic, shop -> {
            topic.standIn(shop.world);
            topic.failingShare = 1;
            place(shop, ERASED, 1);
            shop.idle(5);
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(5);
            return !shop.world.fleet.leaders().rowsWith(secretOf(ERASED)).isEmpty();
        });

        assertThat(kept).isFalse();
    }

    /** The page that fails first is the one that the feed has in its memory. */
    @Test
    void aTryOfTheFeedAfterTheErasureLacksTheMetadata() {
        Topic topic = new Topic(1);
        Shop.run(PLAN, topic, shop -> {
            topic.standIn(shop.world);
            shop.idle(5);
            topic.failingShare = 1;
            SeenOrder order = place(shop, ERASED, 1).getFirst().getOrders(0);
            shop.idle(5);
            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(5);

            topic.failingShare = 0;

            assertThat(topic.differences(FeedTest.drain(shop))).isEmpty();
            assertThat(topic.eventsOf(order).getFirst().getBasket().toStringUtf8())
                    .isNotEmpty()
                    .doesNotContain(secretOf(ERASED));
        });
    }

    @Test
    void itAlsoLeavesRefusedEventsAndLaterPagesAndTheFeedLosesNothingElse() {
        Topic topic = new Topic(1);
        Shop.run(PLAN, topic, shop -> {
            topic.standIn(shop.world);
            topic.failingShare = 1;
            List<Exchange> placed = new ArrayList<>(place(shop, ERASED, 1));
            topic.refusedOrder = placed.getFirst().getOrders(0).getId();
            topic.failingShare = 0;
            shop.idle(10);
            topic.failingShare = 1;
            List<Exchange> others = place(shop, KEPT, 120);
            placed.addAll(others);
            placed.addAll(place(shop, ERASED, 1));
            shop.idle(5);

            assertThat(erase(shop, ERASED).getHttpStatus()).isEqualTo(202);
            shop.idle(5);
            assertThat(shop.world.fleet.leaders().rowsWith(secretOf(ERASED))).isEmpty();

            topic.refusedOrder = "";
            topic.failingShare = 0;
            shop.idle(90);
            assertThat(topic.differences(shop.read(placed))).isEmpty();
            assertThat(others)
                    .allMatch(order -> topic.eventsOf(order.getOrders(0))
                            .getFirst()
                            .getBasket()
                            .toStringUtf8()
                            .contains(secretOf(KEPT)));
        });
    }

    private static void putBackUnannounced(Shop shop, Map<String, byte[]> originals) {
        Map<String, byte[]> files = shop.world.objectStores.files();
        originals
                .keySet()
                .forEach(original -> files.keySet().removeIf(name -> name.startsWith(original.replace(".zst", "/"))));
        files.putAll(originals);
    }

    private static void slowDown(Shop shop) {
        PLAN.founders().forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.SLOW));
    }

    private static ErasureStep takeStep(Shop shop, ErasureStep step) {
        List<Cluster.Outcome> answers = new ArrayList<>();
        Cluster cluster = shop.world.fleet.node(0).cluster();
        cluster.ask(
                cluster.shardMap().shardOf(Buckets.of(ERASED)),
                Request.newBuilder().setErase(step).build(),
                Duration.ZERO,
                answers::add);
        shop.idle(1);
        return ((Cluster.Answered) answers.getFirst()).reply().getErasing();
    }

    private static long failedWrites(Shop shop) {
        return PLAN.founders().stream()
                .mapToLong(
                        node -> shop.world.fleet.node(node).archive().status().failedWrites())
                .sum();
    }

    /** Not even for a moment, since the writer may die at any. */
    private static void assertNeverInArchive(Shop shop) {
        shop.world.objectStores.afterEachWrite(
                () -> assertThat(archiveText(shop).contains(secretOf(ERASED)))
                        .as("in the archive")
                        .isFalse());
        shop.idle(WITHIN_SECONDS);
        awaitArchived(shop);
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            eraseWithinAMinute(shop);
            script.accept(shop);
        });
    }

    private static void eraseWithinAMinute(Shop shop) {
        shop.world.<JsonNode>insist(
                "a setting",
                then -> shop.world.clients.operate("PATCH", "/v1/settings", "{\"erase_within\": \"1m\"}", then));
    }

    /** Returns those of {@link #ERASED}. */
    private static List<Exchange> archiveOrdersOfBoth(Shop shop, int each) {
        List<Exchange> placed = place(shop, ERASED, each);
        place(shop, KEPT, each);
        archiveAfter(shop, Duration.ofSeconds(2));
        awaitArchived(shop);
        return placed;
    }

    private static List<Exchange> place(Shop shop, String customer, int orders) {
        List<Exchange> placed = new ArrayList<>();
        while (placed.size() < orders) {
            placed.add(shop.ask(orderWithSecrets(shop, customer)));
        }
        return placed;
    }

    private static Exchange.Builder orderWithSecrets(Shop shop, String customer) {
        Exchange.Builder order = shop.world.shoppers.newOrder(customer);
        Contents.Builder contents = order.getPlaceBuilder().getContentsBuilder();
        contents.putMetadata("note", secretOf(customer)).getShipToBuilder().setLine2(secretOf(customer));
        contents.getLinesBuilder(0).putMetadata("engraving", secretOf(customer));
        order.getPlaceBuilder()
                .setPaymentToken("tok_" + secretOf(customer) + order.getPlace().getKey());
        return order;
    }

    private static String secretOf(String customer) {
        return "secret-of-" + customer;
    }

    private static Exchange erase(Shop shop, String customer) {
        return shop.decide(Clients.erasing(customer));
    }

    private static void archiveAfter(Shop shop, Duration age) {
        ArchiveTest.archiveAfter(shop, Optional.of(age));
    }

    private static void awaitArchived(Shop shop) {
        ArchiveTest.awaitOrdersOnNodes(shop, 0);
    }

    private static String archiveText(Shop shop) {
        return shop.world.objectStores.files().entrySet().stream()
                .filter(file -> file.getKey().endsWith(".zst"))
                .map(file -> textOf(file.getValue()))
                .collect(Collectors.joining());
    }

    private static String secondCopiesText(Shop shop) {
        var copies = new SecondCopies(shop.world.backupStore, ClusterSecret.of(Fleet.CLUSTER_SECRET), () -> {});
        StringBuilder text = new StringBuilder();
        for (String name : ArchiveCopyTest.copies(shop).keySet()) {
            try {
                text.append(textOf(copies.read(name.substring(SecondCopies.FOLDER.length()), 0, 1 << 20)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return text.toString();
    }

    /** The sealed bytes follow a format and a checksum. */
    private static String backedUpText(String name, byte[] file) {
        return textOf(ClusterSecret.of(Fleet.CLUSTER_SECRET)
                .open(
                        secret -> Seal.ofBackupFile(secret, name.replace(".copy", "")),
                        Arrays.copyOfRange(file, 1 + Integer.BYTES, file.length))
                .orElseThrow());
    }

    private static String textOf(byte[] compressed) {
        try (InputStream plain = new ZstdInputStream(new ByteArrayInputStream(compressed))) {
            return new String(plain.readAllBytes(), ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String logText(Shop shop) {
        StringBuilder text = new StringBuilder();
        for (int node : PLAN.founders()) {
            SimulatedDisk disk = shop.world.fleet.cluster().disk(node);
            for (String segment : disk.segments()) {
                try (Disk.File file = disk.open("log/" + segment)) {
                    text.append(new String(file.read(0, (int) file.size()), ISO_8859_1));
                }
            }
        }
        return text.toString();
    }
}
