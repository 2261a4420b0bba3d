package larkspur.orders;

import static java.util.Map.entry;
import static larkspur.intake.v1.HistoryEntry.Outcome.AUTHORIZED;
import static larkspur.intake.v1.HistoryEntry.Outcome.BOOKED;
import static larkspur.intake.v1.HistoryEntry.Outcome.CAPTURED;
import static larkspur.intake.v1.HistoryEntry.Outcome.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.Intake;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.DeadLetterPage;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.orders.RulesBench.Sent;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.Envelope;
import larkspur.spi.v1.OutageClock;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What storefronts and operators are told, with the real steps behind intake. */
class IntakeTest {
    private final RulesBench bench = new RulesBench(1, 10);

    @Test
    void aReversalThatOvertakesItsReplaySaysNothingOfTheNewHold() {
        RulesBench shop = new RulesBench(1, 10);
        Order order = shop.place("key");
        Envelope resume = overtakeAReplay(shop, order);
        shop.payment.answer("nothing");
        shop.payment.hear(resume);
        shop.payment.answer("authorized");

        assertThat(shop.read(order).getHold().name()).isEqualTo("HELD");
    }

    @Test
    void aDismissedUnbookingLetsTheGoodsAndTheHoldGo() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.abandon(true);
        bench.decide(Request.newBuilder().setCancel(RulesBench.nameOf(order)));
        bench.deliverAll();
        bench.shipping.refuse("already shipped");
        bench.deliverAll();

        assertThat(bench.decide(Request.newBuilder().setDismiss(RulesBench.nameOf(order)))
                        .hasOrder())
                .isTrue();
        bench.stock.answer("released");
        bench.payment.answer("voided");
        assertThat(bench.read(order).getHold()).isEqualTo(Hold.NONE);
        assertThat(bench.shipping.rows).isEmpty();
    }

    @Test
    void aDismissedVoidStaysDismissedWhenAnotherLetterIsReplayed() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        bench.payment.refuse("400");
        bench.deliverAll();
        bench.decide(Request.newBuilder().setDismiss(RulesBench.nameOf(order)));
        bench.stock.refuse("400");
        bench.deliverAll();
        bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.stock.answer("released");

        assertThat(bench.ask(Request.newBuilder().setReadBacklog(true))
                        .getBacklog()
                        .getFinishing())
                .isZero();
    }

    @Test
    void aFinishedOrderKeepsItsVersionThroughADeadLetterThatShowsNothing() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        bench.payment.answer("voided");
        Order finished = bench.read(order);
        bench.stock.refuse("400");
        bench.deliverAll();
        bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.stock.answer("released");

        assertThat(bench.read(order)).isEqualTo(finished);
    }

    @Test
    void aFinishedOrderIsNotChangedByNewsThatWasOvertaken() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        Sent reserve = bench.stock.calls.removeFirst();
        bench.stock
                .caller()
                .onVerdict(
                        bench.stock,
                        reserve.subject(),
                        reserve.call(),
                        Verdict.newBuilder().setResult("reserved").build());
        Envelope overtaken = bench.intake.waitingSenders().getFirst().remove();
        bench.shipping.answer("booked");
        bench.payment.answer("captured");
        Order finished = bench.read(order);
        bench.intake.hear(overtaken);

        assertThat(bench.read(order)).isEqualTo(finished);
        assertThat(finished.getHistoryList())
                .extracting(entry -> HistoryEntries.outcomeOf(entry).name())
                .containsExactly("AUTHORIZED", "RESERVED", "BOOKED", "CAPTURED");
    }

    /** With the services apart, the news of a refused void can cross the replay that sends it again. */
    @Test
    void aCaptureClearsTheLetterOfAVoidThatHasBeenMadeSince() {
        Order order = bench.place("key");
        bench.payment.abandon(true);
        bench.payment.refuse("400");
        bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.payment.answer("nothing");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("captured");
        Order charged = bench.read(order);

        assertThat(bench.ask(Request.newBuilder().setReadBacklog(true))
                        .getBacklog()
                        .getDeadLetters())
                .isZero();
        bench.decide(Request.newBuilder().setDismiss(RulesBench.nameOf(order)));
        assertThat(bench.read(order)).isEqualTo(charged);
    }

    @Test
    void aNextAttemptThatHasPassedIsNotShown() {
        Order order = bench.place("key");
        bench.deliverAll();
        Sent call = bench.payment.calls.getFirst();
        bench.payment
                .caller()
                .onDelayed(
                        bench.payment,
                        call.subject(),
                        call.call(),
                        Duration.ofSeconds(1),
                        Duration.ofSeconds(2),
                        false);
        bench.deliverAll();
        Order backingOff = bench.read(order);
        bench.wallMillis += 3000;
        Order waitingItsTurn = bench.read(order);

        assertThat(backingOff.getNextAttemptAt()).isEqualTo(bench.wallMillis - 1000);
        assertThat(waitingItsTurn.getNextAttemptAt()).isZero();
        assertThat(waitingItsTurn.getVersion()).isGreaterThan(backingOff.getVersion());
    }

    @Test
    void aNextAttemptFromAnOutageClockThatHasStoodStillIsNotShown() {
        Order order = bench.place("key");
        outage(true, 1000, 1);
        Order before = bench.read(order);
        bench.wallMillis += 60_000;
        Order after = bench.read(order);

        assertThat(before.getNextAttemptAt()).isPositive();
        assertThat(after.getNextAttemptAt()).isZero();
        assertThat(after.getVersion()).isGreaterThan(before.getVersion());
        assertThat(bench.read(order)).isEqualTo(after);

        outage(true, 1000, 2);
        assertThat(bench.read(order).getNextAttemptAt()).isGreaterThan(bench.wallMillis);
    }

    @Test
    void aParkedReplayThatResumesNothingLeavesItsOrderMoving() {
        RulesBench shop = new RulesBench(1, 10);
        Order order = shop.place("key");
        Envelope resume = overtakeAReplay(shop, order);
        shop.payment.park(shop.payment.waitingSenders().getFirst().remove());
        shop.payment.hear(resume);
        shop.payment.answer("nothing");

        assertThat(shop.payment.calls).hasSize(1);
        assertThat(shop.read(order).getStatus()).isEqualTo(Status.REPLAYING);
    }

    @Test
    void oneReplayIsEnoughWhenIntakeParkedTheNewsThatAStepHad() {
        RulesBench shop = new RulesBench(1, 10);
        Order order = shop.place("key");
        shop.deliverAll();
        shop.payment.giveUp(false);
        shop.intake.park(shop.intake.waitingSenders().getFirst().remove());
        assertThat(shop.read(order).getStatus()).isEqualTo(Status.STUCK);

        shop.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        shop.deliverAll();
        assertThat(shop.read(order).getStatus()).isEqualTo(Status.REPLAYING);
        assertThat(shop.payment.calls).hasSize(1);
    }

    @Test
    void aBookingThatOvertakesPaymentsNewsIsStillHeldToTheHoldsEnd() {
        Order order = bench.place("key");
        long expiresAt = bench.wallMillis + 60_000;
        succeedUnheard(expiresAt);
        bench.wallMillis = expiresAt;

        bench.intake.hear(bench.intake.waitingSenders().getLast().remove());

        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getReason)
                .containsExactly(Status.STUCK, Reason.HOLD_EXPIRED);
    }

    /** The hold has under an hour left, but it is this replay's own, and payment would refuse to make another. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplayAtPaymentIsConfirmedWhicheverNewsComesFirst(boolean paymentsIsLast) {
        Order order = bench.place("key");
        bench.payment.abandon(false);
        bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        succeedUnheard(bench.wallMillis + 60_000);

        List<Deque<Envelope>> senders = bench.intake.waitingSenders();
        for (int sender : paymentsIsLast ? List.of(1, 2, 0) : List.of(1, 0, 2)) {
            bench.intake.hear(senders.get(sender).remove());
        }
        bench.deliverAll();

        assertThat(bench.read(order).getStatus()).isEqualTo(Status.CONFIRMED);
        assertThat(bench.payment.calls).map(Sent::operation).containsExactly("capture");
    }

    @Test
    void anOrderIsChargedOnlyOnceItIsConfirmed() {
        Order order = bench.place("key");
        assertThat(order)
                .extracting(Order::getStatus, Order::getHold, Order::getTotal, Order::getAcceptedAt)
                .containsExactly(Status.PENDING, Hold.UNKNOWN, 3998L, bench.wallMillis);
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        assertThat(bench.payment.calls).isEmpty();
        bench.shipping.answer(Verdict.newBuilder().setResult("booked").setReceipt("T1"));
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getStep, Order::getCharge, Order::getTrackingNumber)
                .containsExactly(Status.CONFIRMED, Step.DONE, Charge.CHARGING, "T1");
        bench.payment.answer("captured");
        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.CHARGED);
        assertThat(bench.read(order).getHistoryList())
                .map(HistoryEntries::outcomeOf)
                .containsExactly(AUTHORIZED, RESERVED, BOOKED, CAPTURED);
    }

    @Test
    void aVerdictThatBelongsToAnotherOperationIsNotTaken() {
        Order order = bench.place("key");
        assertNotTaken(bench.payment, "captured", "voided", "nothing", "no_hold");
        bench.payment.answer("authorized");
        assertNotTaken(bench.stock, "released", "nothing");
        bench.stock.answer("reserved");
        assertNotTaken(bench.shipping, "unbooked", "nothing");
        bench.shipping.answer("booked");
        assertNotTaken(bench.payment, "authorized", "declined", "voided");
        bench.payment.answer("captured");

        assertThat(bench.read(order).getCharge()).isEqualTo(Charge.CHARGED);
    }

    private void assertNotTaken(RulesBench.Place step, String... results) {
        bench.deliverAll();
        for (String result : results) {
            Verdict verdict = Verdict.newBuilder().setResult(result).build();
            Sent sent = step.calls.getFirst();
            assertThatThrownBy(() -> step.caller().onVerdict(step, sent.subject(), sent.call(), verdict))
                    .isInstanceOf(UnreadableException.class);
        }
    }

    @Test
    void aKeyBelongsToOneCustomerAndOneContent() {
        Order first = bench.place("key");
        Reply again = bench.place("ada", "key", "tok");
        assertThat(again.getRepeated()).isTrue();
        assertThat(again.getOrder()).isEqualTo(first);
        assertThat(bench.place("ada", "key", "tok_other").getRefusal()).isEqualTo(Refusal.KEY_REUSED);
        assertThat(bench.place("bob", "key", "tok").getOrder().getId())
                .isNotEmpty()
                .isNotEqualTo(first.getId());
    }

    @Test
    void pagesGoFromNewestToOldestEvenIfTheClockIsSetBack() {
        List<String> ids = new ArrayList<>();
        for (int i = 0; i < 7; i++) {
            bench.wallMillis -= 1000;
            Order order = bench.place("key" + i);
            assertThat(order.getAcceptedAt()).isEqualTo(bench.wallMillis);
            ids.addFirst(order.getId());
        }
        List<String> listed = new ArrayList<>();
        String cursor = "";
        do {
            OrderPage page = list(cursor).getOrders();
            page.getOrdersList().forEach(order -> listed.add(order.getId()));
            cursor = page.getNextCursor();
        } while (!cursor.isEmpty());
        assertThat(listed).isEqualTo(ids);
        assertThat(list("nonsense").getRefusal()).isEqualTo(Refusal.BAD_CURSOR);
    }

    @Test
    void attemptsRiseDuringAnOutageWithoutAWriteToTheOrder() {
        Order order = bench.place("key");
        outage(true, 0, 1);
        Map<?, ?> before = new TreeMap<>(bench.intake.rows);
        Order early = bench.read(order);
        outage(true, 90_000, 1);
        Order late = bench.read(order);

        assertThat(bench.intake.rows.entrySet())
                .filteredOn(row -> !row.getValue().equals(before.get(row.getKey())))
                .hasSize(1);
        assertThat(early)
                .extracting(Order::getAttempt, Order::getReason)
                .containsExactly(1, Reason.PAYMENT_UNAVAILABLE);
        assertThat(early.getNextAttemptAt() - bench.wallMillis).isBetween(600L, 1000L);
        assertThat(late.getAttempt()).isBetween(7, 8);
        assertThat(late.getVersion()).isEqualTo(early.getVersion() + late.getAttempt() - 1);
        assertThat(late.getNextAttemptAt() - bench.wallMillis).isBetween(90_001L, 150_000L);
    }

    @Test
    void theTimeThatAnOutageTookToNoticeCountsOnlyForOrdersThatWaitedThroughIt() {
        Order early = bench.place("early");
        bench.wallMillis += 3300;
        Order late = bench.place("late");
        OutageClock.Builder noticed =
                OutageClock.newBuilder().setDown(true).setChanges(1).setUnnoticedMillis(3300);
        bench.payment
                .caller()
                .onOutage(
                        bench.payment,
                        noticed.setNoticedAt(bench.wallMillis)
                                .setOrigin(bench.wallMillis)
                                .build());
        bench.deliverAll();
        assertThat(bench.read(early).getAttempt()).isEqualTo(3);
        assertThat(bench.read(late).getAttempt()).isOne();
    }

    @Test
    void stuckOrdersKeepTheShopShutOnlyWhileTheirProviderIsDown() {
        outage(true, 0, 1);
        List<Order> orders = stuckOrders(10);
        assertThat(bench.place("ada", "one more", "tok").getRefusal()).isEqualTo(Refusal.BACKLOG_FULL);
        assertThat(bench.place("key0").getId()).isEqualTo(orders.getFirst().getId());
        outage(false, 5000, 2);
        assertThat(bench.insist(RulesBench.placing("ada", "one more", "tok")).hasOrder())
                .isTrue();
    }

    @Test
    void theShardsSharesAddUpToTheLimit() {
        bench.shards = 3;
        Intake intake = new Intake(5_000_000, RulesBench.KEY_WINDOW, _ -> false, _ -> {}, _ -> FeedMode.AS_IT_IS);
        Request read = Request.newBuilder().setReadBacklog(true).build();
        List<Long> shares = new ArrayList<>();
        for (bench.shard = 0; bench.shard < 3; bench.shard++) {
            shares.add(intake.answer(bench.intake, read).getBacklog().getLimit());
        }
        assertThat(shares).containsExactly(1_666_667L, 1_666_667L, 1_666_666L);
    }

    @Test
    void aShardThatIsShortOfDiskRefusesOnlyNewOrders() {
        Order order = bench.place("key");
        bench.shortOfDisk = true;
        assertThat(bench.place("ada", "other", "tok").getRefusal()).isEqualTo(Refusal.STORAGE_FULL);
        bench.payment.answer("declined");
        assertThat(bench.place("key"))
                .extracting(Order::getId, Order::getStatus)
                .containsExactly(order.getId(), Status.REJECTED);
        bench.shortOfDisk = false;
        assertThat(bench.insist(RulesBench.placing("ada", "other", "tok")).hasOrder())
                .isTrue();
    }

    @Test
    void aBulkReplayLeavesRoomForNewOrdersAndCanBeStopped() {
        stuckOrders(9);
        Request.Builder start =
                Request.newBuilder().setStartJob(StartJob.newBuilder().setId("j"));
        bench.ask(start);
        bench.upkeep();
        assertThat(bench.upkeep()).isFalse();
        assertThat(bench.ask(start).getJobs().getJobs(0))
                .extracting(Job::getMatched, Job::getDone)
                .containsExactly(9L, 5L);

        bench.payment.answer("declined");
        bench.upkeep();
        bench.ask(Request.newBuilder().setStopJob("j"));
        bench.payment.answer("declined");
        bench.upkeep();
        assertThat(bench.ask(start).getJobs().getJobs(0))
                .extracting(Job::getState, Job::getDone)
                .containsExactly(Job.State.STOPPED, 6L);
        assertThat(bench.ask(Request.newBuilder().setReadActions(10))
                        .getActions()
                        .getActionsList())
                .map(Action::getVerb)
                .containsExactly(Verb.STOP, Verb.REPLAY);
    }

    @Test
    void aJobIsFinishedOnceItHasTakenItsLastOrder() {
        stuckOrders(5);
        Request.Builder start =
                Request.newBuilder().setStartJob(StartJob.newBuilder().setId("j"));
        bench.ask(start);
        bench.upkeep();
        assertThat(bench.ask(start).getJobs().getJobs(0))
                .extracting(Job::getState, Job::getDone)
                .containsExactly(Job.State.FINISHED, 5L);
    }

    @Test
    void aJobRefusesAnOrderWhoseRuleThrowsAndGoesOn() {
        List<Order> orders = new ArrayList<>(stuckOrders(5));
        Order damaged = orders.remove(2);
        ByteString key = OrderRef.parse("ada", damaged.getId()).orElseThrow().key();
        bench.intake.rows.put(ByteString.copyFromUtf8("o").concat(key), ByteString.copyFromUtf8("not a row"));

        assertThat(runJob(Verb.REPLAY))
                .extracting(Job::getState, Job::getDone, Job::getRefused)
                .containsExactly(Job.State.FINISHED, 4L, 1L);
        assertThat(orders).map(order -> bench.read(order).getReplays()).containsExactly(1, 1, 1, 1);
        assertThat(bench.payment.calls).hasSize(4);
    }

    @Test
    void aJobCountsBothLettersOfAnOrderAsDone() {
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.abandon(false);
        bench.intake.park(Envelope.newBuilder()
                .setSubject(OrderRef.parse("ada", order.getId()).orElseThrow().key())
                .build());

        assertThat(runJob(Verb.CANCEL))
                .extracting(Job::getMatched, Job::getDone, Job::getRefused)
                .containsExactly(2L, 2L, 0L);
    }

    @Test
    void aShardKeepsAHundredJobsEvenIfAllAreRunning() {
        stuckOrders(1);
        for (int job = 1; job <= 150; job++) {
            bench.ask(Request.newBuilder().setStartJob(StartJob.newBuilder().setId("j" + job)));
        }
        List<Job> jobs =
                bench.ask(Request.newBuilder().setReadJobs("")).getJobs().getJobsList();
        assertThat(jobs).map(job -> job.getSpec().getId()).hasSize(100).startsWith("j150");
    }

    @Test
    void deadLettersArePagedAndFilteredByCause() {
        stuckOrders(3);
        Order atStock = bench.place("stock");
        bench.payment.answer("authorized");
        bench.stock.abandon(false);

        ListDeadLetters.Builder list = ListDeadLetters.newBuilder().setLimit(3);
        DeadLetterPage first =
                bench.ask(Request.newBuilder().setReadDeadLetters(list)).getDeadLetters();
        DeadLetterPage second = bench.ask(
                        Request.newBuilder().setReadDeadLetters(list.setCursor(first.getNextCursor())))
                .getDeadLetters();
        assertThat(first.getDeadLettersList())
                .map(DeadLetter::getService)
                .containsExactly("payment", "payment", "payment");
        assertThat(second.getDeadLettersList()).map(DeadLetter::getOrder).containsExactly(RulesBench.nameOf(atStock));
        assertThat(second.getNextCursor()).isEmpty();
        DeadLetterFilter.Builder filter = DeadLetterFilter.newBuilder().setReason(Reason.WAREHOUSE_UNAVAILABLE);
        assertThat(bench.ask(Request.newBuilder().setCountDeadLetters(filter))
                        .getCauses()
                        .getCausesList())
                .map(cause -> cause.getService() + " " + cause.getCount())
                .containsExactly("stock 1");
    }

    @Test
    void anOrderWhoseHoldHasExpiredCanBeCancelled() {
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + 1000));
        bench.stock.abandon(false);
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getHold)
                .containsExactly(Status.STUCK, Hold.HELD);
        bench.wallMillis += 1000;

        bench.decide(Request.newBuilder().setCancel(RulesBench.nameOf(order)));
        bench.payment.answer("nothing");
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getHold)
                .containsExactly(Status.CANCELLED, Hold.NONE);
    }

    @Test
    void aStuckOrderStopsSayingHeldWhenItsHoldExpires() {
        Order order = bench.place("key");
        long expiry = bench.wallMillis + Duration.ofDays(7).toMillis();
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(expiry));
        bench.stock.abandon(false);
        bench.wallMillis = expiry - 1;
        Order before = bench.read(order);
        assertThat(before.getHold()).isEqualTo(Hold.HELD);

        bench.wallMillis = expiry;
        Order after = bench.read(order);
        assertThat(after)
                .extracting(Order::getStatus, Order::getHold, Order::getVersion)
                .containsExactly(Status.STUCK, Hold.UNKNOWN, before.getVersion() + 1);
        assertThat(bench.read(order)).as("it changes once").isEqualTo(after);
        bench.wallMillis = expiry - 1000;
        assertThat(bench.read(order)).as("and not back with the clock").isEqualTo(after);
    }

    @ParameterizedTest
    @CsvSource({"booked, captured, CONFIRMED, HELD", "undeliverable, nothing, REJECTED, NONE"})
    void aFinalOrderStopsSayingHeldIfItsHoldExpiresBeforeTheProviderIsReached(
            String booking, String followUp, Status status, Hold atLast) {
        Order order = bench.place("key");
        long expiry = bench.wallMillis + Duration.ofDays(7).toMillis();
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(expiry));
        bench.stock.answer("reserved");
        bench.shipping.answer(booking);
        bench.wallMillis = expiry - 1;
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getHold)
                .containsExactly(status, Hold.HELD);

        bench.wallMillis = expiry;
        assertThat(bench.place("key").getHold()).isEqualTo(Hold.UNKNOWN);
        bench.payment.answer(followUp);
        assertThat(bench.read(order).getHold()).isEqualTo(atLast);
    }

    @Test
    void anOrderGivesAReasonWhileItsStepIsSilent() {
        Order order = bench.place("key");
        bench.wallMillis += 9_999;
        assertThat(bench.read(order)).isEqualTo(order);

        bench.wallMillis++;
        assertThat(bench.read(order))
                .extracting(Order::getReason, Order::getAttempt, Order::getVersion)
                .containsExactly(Reason.DELAYED, 1, order.getVersion() + 1);
        bench.payment.answer("authorized");
        assertThat(bench.read(order).getReason()).isEqualTo(Reason.NO_REASON);
        bench.wallMillis += 10_000;
        assertThat(bench.read(order).getReason()).isEqualTo(Reason.DELAYED);
    }

    @Test
    void aShortHoldExpiresUnderAConfirmedOrderAndOnlyACaptureProvesItAgain() {
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + 1000));
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.wallMillis += 1000;
        assertThat(bench.read(order).getHold()).isEqualTo(Hold.UNKNOWN);
        bench.payment.answer("captured");
        assertThat(bench.read(order).getHold()).isEqualTo(Hold.HELD);
    }

    @Test
    void aBookingThatIsHeardOfAfterTheHoldHasExpiredConfirmsNothing() {
        Order order = bench.place("key");
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + 8000));
        bench.stock.answer("reserved");
        bench.wallMillis += 8000;
        bench.shipping.answer("booked");
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getReason, Order::getCharge)
                .containsExactly(Status.STUCK, Reason.HOLD_EXPIRED, Charge.UNCHARGED);
    }

    @Test
    void aRefusedVoidCanBeDismissedAndLeavesNothingOwed() {
        Order order = bench.place("key");
        Request.Builder dismiss = Request.newBuilder().setDismiss(RulesBench.nameOf(order));
        bench.payment.answer("authorized");
        bench.stock.abandon(false);
        assertThat(bench.ask(dismiss).getRefusal()).isEqualTo(Refusal.NOT_DISMISSIBLE);
        bench.decide(Request.newBuilder().setCancel(RulesBench.nameOf(order)));
        bench.payment.answer("already_captured");

        assertThat(bench.decide(dismiss).getOrder())
                .extracting(Order::getStatus, Order::getHold)
                .containsExactly(Status.CANCELLED, Hold.UNKNOWN);
        bench.deliverAll();
        assertThat(bench.payment.calls).isEmpty();
        assertThat(bench.payment.rows).isEmpty();
        assertThat(bench.ask(Request.newBuilder().setReadBacklog(true)).getBacklog())
                .extracting(backlog -> backlog.getDeadLetters(), backlog -> backlog.getFinishing())
                .containsExactly(0L, 0L);
        assertThat(bench.ask(dismiss).getRefusal()).isEqualTo(Refusal.NOT_DISMISSIBLE);
    }

    @Test
    void aReplayRenewsAHoldThatHasAnHourOrLessLeft() {
        Order order = bench.place("key");
        long hour = Duration.ofHours(1).toMillis();
        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + hour + 1));
        Request.Builder replay = Request.newBuilder().setReplay(RulesBench.nameOf(order));
        bench.stock.abandon(false);
        assertThat(bench.ask(replay).getOrder().getHold()).isEqualTo(Hold.HELD);
        bench.stock.abandon(false);
        assertThat(bench.payment.calls).isEmpty();

        bench.wallMillis++;
        assertThat(bench.ask(replay).getOrder().getHold()).isEqualTo(Hold.UNKNOWN);
        bench.deliverAll();
        assertThat(bench.payment.calls).map(Sent::operation).containsExactly("void");
        bench.payment.answer("voided");
        assertThat(bench.payment.calls).map(Sent::operation).containsExactly("authorize");
        assertThat(bench.stock.calls).isEmpty();

        bench.payment.answer(Verdict.newBuilder().setResult("authorized").setExpiresAt(bench.wallMillis + 24 * hour));
        assertThat(bench.stock.calls).map(sent -> sent.call().deadline()).containsExactly(bench.wallMillis + 23 * hour);
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getHold)
                .containsExactly(Status.REPLAYING, Hold.HELD);
    }

    @Test
    void manyReplaysLeaveAShortHistory() {
        Order order = stuckOrders(1).getFirst();
        for (int i = 0; i < 50; i++) {
            bench.wallMillis += 1000;
            bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
            bench.payment.abandon(false);
        }
        Order last = bench.read(order);
        assertThat(last.getReplays()).isEqualTo(50);
        assertThat(last.getHistoryList()).hasSize(12);
        assertThat(HistoryEntries.timeOf(last.getHistory(0))).isZero();
        assertThat(HistoryEntries.timeOf(last.getHistoryList().getLast()))
                .isEqualTo(bench.wallMillis - order.getAcceptedAt());
    }

    /** Each of the three steps makes its call, and their news waits for intake. */
    private void succeedUnheard(long expiresAt) {
        for (var step : List.of(
                entry(bench.payment, "authorized"), entry(bench.stock, "reserved"), entry(bench.shipping, "booked"))) {
            RulesBench.Place place = step.getKey();
            place.hear(place.waitingSenders().getFirst().remove());
            Sent sent = place.calls.removeFirst();
            place.caller()
                    .onVerdict(
                            place,
                            sent.subject(),
                            sent.call(),
                            Verdict.newBuilder()
                                    .setResult(step.getValue())
                                    .setExpiresAt(expiresAt)
                                    .build());
        }
    }

    private List<Order> stuckOrders(int count) {
        List<Order> orders =
                IntStream.range(0, count).mapToObj(i -> bench.place("key" + i)).toList();
        orders.forEach(_ -> bench.payment.abandon(false));
        return orders;
    }

    private Job runJob(Verb verb) {
        Request.Builder start = Request.newBuilder()
                .setStartJob(StartJob.newBuilder().setId("j").setVerb(verb));
        bench.ask(start);
        for (int step = 0; step < 10; step++) {
            bench.upkeep();
            bench.takeNotes();
        }
        return bench.ask(start).getJobs().getJobs(0);
    }

    private void outage(boolean down, long downMillis, long changes) {
        OutageClock.Builder clock =
                OutageClock.newBuilder().setDown(down).setDownMillis(downMillis).setChanges(changes);
        bench.payment
                .caller()
                .onOutage(bench.payment, clock.setOrigin(bench.wallMillis).build());
        bench.deliverAll();
    }

    private Reply list(String cursor) {
        return bench.ask(Request.newBuilder()
                .setList(ListOrders.newBuilder().setCustomer("ada").setLimit(3).setCursor(cursor)));
    }

    /** Holds back a replay, as when its handler throws, and replays a void that was refused meanwhile. Returns the first. */
    private static Envelope overtakeAReplay(RulesBench shop, Order order) {
        Request.Builder replay = Request.newBuilder().setReplay(RulesBench.nameOf(order));
        shop.payment.abandon(true);
        shop.ask(replay);
        Envelope resume = shop.payment.waitingSenders().getFirst().remove();
        shop.payment.refuse("400");
        shop.deliverAll();
        shop.ask(replay);
        return resume;
    }
}
