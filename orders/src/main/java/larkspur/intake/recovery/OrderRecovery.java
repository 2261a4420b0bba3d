package larkspur.intake.recovery;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.Events;
import larkspur.events.Operation;
import larkspur.events.OrderEvent.OrderRecovered;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.PackedBasket;
import larkspur.events.RefundKeys;
import larkspur.events.ResumeKeys;
import larkspur.events.Spread;
import larkspur.events.Steps;
import larkspur.events.v1.Step;
import larkspur.intake.archive.ArchiveLookups;
import larkspur.intake.archive.ErasureQueue;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.changes.PersonalData;
import larkspur.intake.changes.ShipmentNotes;
import larkspur.intake.feed.Partitioning;
import larkspur.intake.feed.Sequences;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.OrderLayout;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Stamps;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.saga.StockChecks;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.ListedOrder;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.RecoveryNote.PostponedCall;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Wait;
import larkspur.intake.waits.PaymentWaits;
import larkspur.intake.waits.SpentBudgets;
import larkspur.platform.Feature;
import larkspur.platform.FileAbsent;
import larkspur.spi.Bytes;
import larkspur.spi.Message;
import larkspur.spi.RecoveryRow;
import larkspur.spi.RecoveryRules;
import larkspur.spi.RecoveryRules.ListedCall;
import larkspur.spi.Subject;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.BackupEnd;
import larkspur.spi.v1.OutageClock;
import larkspur.spi.v1.RecoveryFindings;
import larkspur.spi.v1.StoredRecovery;
import larkspur.spi.v1.Verdict;

/** Intake's rules for a recovery. They take orders, bring lost ones back with their keys, and decide each as a {@link RecoveredOrder}. */
public final class OrderRecovery implements RecoveryRules {
    private static final int LETTERS_AT_A_TIME = 256;
    private static final int ORDERS_AT_A_TIME = 512;
    private static final int KEY_DIGEST_DIGITS = 28;

    /** No dead letter's key begins so. A place in the timer of the waits follows it. */
    private static final ByteString PAST_LETTERS = Bytes.ofByte('w');

    /** A backup is about a second behind. The rest allows for an election, and for the clocks. */
    private static final Duration LAST_SECONDS = Duration.ofSeconds(10);

    /** Which of two orders keeps a key that both have, from the worst claim to the best. */
    private enum Claim {
        STORED,
        LOST,
        LOST_AND_CANCELLED,
        CANCELLED,
        LOST_AND_AUTHORIZED,
        AUTHORIZED,
        CONFIRMED
    }

    private final Consumer<Transaction> stopJobs;

    public OrderRecovery(Consumer<Transaction> stopJobs) {
        this.stopJobs = stopJobs;
    }

    @Override
    public void beginUpgrade(Transaction tx) {
        Sequences.upgrade(tx);
        RecoveryRow.change(tx, row -> row.setUpgraded(true).setCollectingThrough(Backlogs.lastStamp(tx)));
    }

    /** An event that payment has not taken yet has the only copy of the payment token. */
    @Override
    public void onDropped(Transaction tx, Message event) {
        String token = Events.paymentTokenIn(event);
        if (!token.isEmpty()) {
            UndecidedOrders.take(tx, new OrderRef(event.subject().key()), note -> note.setPaymentToken(token));
        }
        String newToken = Events.newPaymentTokenIn(event);
        if (!newToken.isEmpty()) {
            UndecidedOrders.take(tx, new OrderRef(event.subject().key()), note -> note.setNewPaymentToken(newToken));
        }
    }

    @Override
    public void take(Transaction tx, ByteString subject) {
        UndecidedOrders.take(tx, new OrderRef(subject), note -> note);
    }

    @Override
    public void take(Transaction tx, ListedCall call) {
        // A provider's list is no authority on what can be an order.
        OrderRef.parse(call.customer(), call.reference()).ifPresent(order -> {
            try {
                take(tx, order, call);
            } catch (FileAbsent _) {
                postpone(tx, order, call);
            }
        });
    }

    /** The shard opens without the order's file. It withholds the order, and any new one with its key, until the call has been taken. */
    private static void postpone(Transaction tx, OrderRef order, ListedCall call) {
        PostponedCall postponed = PostponedCall.newBuilder()
                .setOperation(call.operation())
                .setAmount(call.amount())
                .setCurrency(call.currency())
                .setClientKeyDigest(call.clientKeyDigest())
                .setMemo(Spread.in(call.memo()).map(Spread::bytes).orElse(ByteString.EMPTY))
                .build();
        UndecidedOrders.take(
                tx,
                order,
                note -> note.getPostponedCallsList().contains(postponed)
                        ? note
                        : note.addPostponedCalls(postponed).setMayLackChanges(true));
        if (!keyIn(call).isEmpty()) {
            UndecidedOrders.setUnchecked(tx, order, keyIn(call));
        }
    }

    /** The digest of the order's idempotency key, or empty if the call doesn't name that. */
    private static ByteString keyIn(ListedCall call) {
        String digest = call.clientKeyDigest();
        return digest.length() == KEY_DIGEST_DIGITS && digest.chars().allMatch(HexFormat::isHexDigit)
                ? ByteString.fromHex(digest)
                : ByteString.EMPTY;
    }

    @Override
    public void take(Transaction tx, Reversal refund) {
        OrderRef.parse(refund.customer(), refund.reference()).ifPresent(order -> {
            try {
                if (!isOwn(tx, order)) {
                    return;
                }
                takeForLostChanges(tx, order);
            } catch (FileAbsent _) {
                // The list is as long as the history, so the shard opens without waiting for its files.
                UndecidedOrders.take(tx, order, note -> note.setMayBeForeign(true));
            }
            UndecidedOrders.take(tx, order, note -> note.addReturnedRefunds(refund.effect()));
        });
    }

    /** The list of returned refunds also has those of other clusters. */
    private static boolean isOwn(Transaction tx, OrderRef order) {
        return isStored(tx, order) || mayBeArchived(tx, order);
    }

    private static void take(Transaction tx, OrderRef order, ListedCall call) {
        Spread.in(call.memo())
                .ifPresent(spread ->
                        Partitioning.recover(tx, order, spread, !isStored(tx, order) && !mayBeArchived(tx, order)));
        boolean forward = Stream.of(Effect.values())
                .anyMatch(effect -> effect.operation.word().equals(call.operation()));
        // These recoveries also list calls that are no news to intake, and those must not pass for a lost order's
        // trace.
        StoredRecovery recovery = RecoveryRow.read(tx);
        boolean wentOn = forward && !((recovery.getRestartsStreams() || recovery.getResumed()) && isStored(tx, order));
        UndecidedOrders.take(tx, order, note -> note.setWentOn(note.getWentOn() || wentOn));
        boolean isUndo = Stream.of(Operation.VOID, Operation.UNBOOK)
                .anyMatch(operation -> operation.word().equals(call.operation()));
        if (isUndo || Operation.REFUND.word().equals(call.operation())) {
            takeForLostChanges(tx, order);
        }
        ByteString key = keyIn(call);
        boolean hasKey = !key.isEmpty();
        if (!isStored(tx, order) && mayBeArchived(tx, order)) {
            if (forward || hasKey) {
                ListedOrders.askArchive(tx, order, call, key);
                // The shard knew all such calls of an order that it had archived, so this one is very likely lost.
                if (forward && hasKey) {
                    claimKeyNowOrLater(tx, order, key);
                }
            }
        } else if (hasKey) {
            if (!isStored(tx, order)) {
                bringBack(tx, order, call.amount(), call.currency(), key);
            }
            claimKeyNowOrLater(tx, order, key);
        } else if (isUndo && !call.currency().isEmpty() && !isStored(tx, order)) {
            // The note of an erasure outlasts the order's other calls, and has its total but not its key.
            UndecidedOrders.take(
                    tx, order, note -> note.setListedTotal(call.amount()).setListedCurrency(call.currency()));
        }
    }

    @Override
    public Set<String> reversingProviders(Transaction tx) {
        return Set.of(Steps.service(Step.PAYMENT));
    }

    private static void takeForLostChanges(Transaction tx, OrderRef order) {
        UndecidedOrders.take(tx, order, note -> note.setMayLackChanges(true));
        if (!isStored(tx, order) && mayBeArchived(tx, order)) {
            ArchivedChanges.keep(tx, order, List.of(), List.of(), false);
        }
    }

    private static boolean isStored(Transaction tx, OrderRef order) {
        return Tables.ORDERS.lenient().get(tx, order.key()) != null;
    }

    /** An order that is newer than all that the shard has archived is certainly lost. */
    private static boolean mayBeArchived(Transaction tx, OrderRef order) {
        return ArchiveLookups.reach(tx, order.stamp());
    }

    static StoredOrder bringBack(Transaction tx, OrderRef ref, long total, String currency, ByteString key) {
        // The first event may have been lost with the order. A consumer that has had it skips this one, which has the
        // same id.
        int firstEvent = Tables.FEED_BOUNDS.get(tx).getOn() ? Sequences.jump(0, tx.timeline()) + 1 : 0;
        StoredOrder order = StoredOrder.createLost(tx, ref, total, currency, key, firstEvent);
        RecoveryRow.change(tx, row -> {
            RecoveryFindings.Builder findings = row.getReportBuilder().getFindingsBuilder();
            findings.setLost(findings.getLost() + 1)
                    .setLostUnexpectedly(
                            findings.getLostUnexpectedly() + (isExpectedLoss(ref, row.getBackupEnd()) ? 0 : 1));
        });
        return order;
    }

    /** A sound backup lacks only the orders of the cluster's last seconds, and those after the time that the operator has chosen. */
    private static boolean isExpectedLoss(OrderRef order, BackupEnd backup) {
        long acceptedAt = Stamps.millis(order.stamp());
        return backup.getEndMillis() == 0
                || Math.abs(acceptedAt - backup.getEndMillis()) <= LAST_SECONDS.toMillis()
                || acceptedAt >= backup.getBeforeMillis() - LAST_SECONDS.toMillis();
    }

    /** The lost orders' keys lie all over the sealed files, so the shard opens without waiting for those. See journal/opening-early.md. */
    private static void claimKeyNowOrLater(Transaction tx, OrderRef order, ByteString key) {
        try {
            claimKey(tx, order, key);
        } catch (FileAbsent _) {
            UndecidedOrders.setUnchecked(tx, order, key);
        }
    }

    @Override
    public void finishTaking(Transaction tx, ByteString subject) {
        OrderRef order = new OrderRef(subject);
        RecoveryNote note = UndecidedOrders.find(tx, order);
        if (note == null) {
            return;
        }
        for (PostponedCall call : note.getPostponedCallsList()) {
            take(
                    tx,
                    order,
                    new ListedCall(
                            order.id(),
                            order.customer(),
                            call.getOperation(),
                            call.getAmount(),
                            call.getCurrency(),
                            call.getClientKeyDigest(),
                            call.getMemo()));
        }
        UndecidedOrders.take(tx, order, RecoveryNote.Builder::clearPostponedCalls);
        if (!note.getUncheckedKey().isEmpty()) {
            claimKey(tx, order, note.getUncheckedKey());
            UndecidedOrders.setChecked(tx, order, note.getUncheckedKey());
        }
        if (note.getMayBeForeign()) {
            if (isOwn(tx, order)) {
                takeForLostChanges(tx, order);
            } else {
                UndecidedOrders.remove(tx, order);
            }
        }
    }

    /** Two orders have one key if the copy holds an order that the cluster dropped, or if two copies have run. */
    private static void claimKey(Transaction tx, OrderRef order, ByteString key) {
        OptionalLong holder = ClientKeys.holderOf(tx, order, key);
        if (holder.isEmpty()) {
            ClientKeys.takeBack(tx, order, key);
        } else if (holder.getAsLong() != order.stamp()) {
            UndecidedOrders.take(tx, order, note -> note.setKeyContested(true));
            OrderRef rival = OrderRef.of(order.customer(), holder.getAsLong());
            if (isStored(tx, rival)) {
                UndecidedOrders.take(tx, rival, note -> note.setKeyContested(true));
            } else {
                // That one is archived. Its key has probably expired since the copy, and been used again.
                var _ = hasBestClaim(tx, order, key, Claim.LOST_AND_AUTHORIZED);
            }
        }
    }

    @SuppressWarnings("EnumOrdinal") // Claims are kept only during one recovery.
    private static boolean hasBestClaim(Transaction tx, OrderRef order, ByteString key, Claim claim) {
        return UndecidedOrders.claim(tx, OrderKeys.keyNameOf(order.key(), key), claim.ordinal());
    }

    @Override
    public Optional<ByteString> takeParked(Transaction tx, ByteString from, boolean doubted) {
        if (from.startsWith(PAST_LETTERS)) {
            return parkOverdue(tx, from.substring(PAST_LETTERS.size()), doubted).map(PAST_LETTERS::concat);
        }
        UnlistedChanges.noteIfUnlisted(tx);
        if (from.isEmpty() && !RecoveryRow.read(tx).getUpgrading()) {
            List<ByteString> atCheckout = PaymentWaits.takeSome(tx, ORDERS_AT_A_TIME);
            if (!atCheckout.isEmpty()) {
                atCheckout.forEach(order -> take(tx, order));
                return Optional.of(from);
            }
            // An order whose check has been dropped waits for a timer, and has no call or event that names it.
            StockChecks.awaited(tx).forEach(order -> take(tx, order.key()));
            // An operator may have stopped a job in the lost history, and no provider would know.
            stopJobs.accept(tx);
        }
        List<DeadLetters.Filed> letters =
                DeadLetters.find(tx, DeadLetterFilter.getDefaultInstance(), from, LETTERS_AT_A_TIME);
        // Each order is written anew, with its basket.
        PageRoom room = new PageRoom(LETTERS_AT_A_TIME);
        for (DeadLetters.Filed letter : letters) {
            if (room.hasOverflowed()) {
                return Optional.of(letter.key());
            }
            if (doubted
                    || (UndecidedOrders.find(tx, letter.order()) == null
                            && !entersTimelineAsItIs(tx, letter.order(), room))) {
                take(tx, letter.order().key());
            }
        }
        return Optional.of(
                letters.isEmpty() ? PAST_LETTERS : Bytes.next(letters.getLast().key()));
    }

    /** This holds at any cluster version, since the lost history may have raised it. */
    private static Optional<ByteString> parkOverdue(Transaction tx, ByteString from, boolean doubted) {
        PageRoom room = new PageRoom(LETTERS_AT_A_TIME);
        return SpentBudgets.visitOverdue(tx, from, order -> {
            if (doubted
                    || UndecidedOrders.find(tx, order.ref()) != null
                    || !order.state().isHeldBack()) {
                UndecidedOrders.take(tx, order.ref(), note -> note.setMayHaveBeenParked(true));
            } else {
                RecoveredOrder.parkWaiting(order);
            }
            return room.takes(order);
        });
    }

    /** An unlisted order may have been replayed since the copy, and have got stuck again without a call. Returns false if it may have ended. */
    private static boolean entersTimelineAsItIs(Transaction tx, OrderRef ref, PageRoom room) {
        try {
            StoredOrder order = StoredOrder.get(tx, ref);
            var _ = room.takes(order);
            RecoveredOrder.keepParked(order);
            // A replay of news that intake has parked can end the order without any call.
            return order.state().trouble.letters().stream().noneMatch(letter -> letter.getStep() == Step.DONE);
        } catch (UnreadableException _) {
            // The order stays undecided, and so holds up no other.
            return false;
        }
    }

    @Override
    public Optional<ByteString> takeUnfinished(Transaction tx, ByteString from) {
        boolean takesAll = RecoveryRow.read(tx).getRestartsStreams();
        if (!takesAll
                && !RecoveryRow.read(tx).getDoubtsAll()
                && !mayHaveParkedWaitingOrders(tx)
                && !UndecidedOrders.hasUncheckedKeys(tx)) {
            return Optional.empty();
        }
        List<ByteString> orders = unsealedFrom(tx, from);
        orders.forEach(key -> takeIfUnfinished(tx, new OrderRef(key), takesAll));
        return orders.isEmpty() ? Optional.empty() : Optional.of(Bytes.next(orders.getLast()));
    }

    /** Only finished orders are sealed, so an empty span of time leaves none of the others out. */
    private static List<ByteString> unsealedFrom(Transaction tx, ByteString from) {
        return tx.readingBetween(Long.MAX_VALUE, Long.MIN_VALUE, () -> {
            List<ByteString> keys = new ArrayList<>();
            OrderLayout.ROWS.scan(
                    tx, ByteString.EMPTY, from, (key, _) -> keys.add(key) && keys.size() < ORDERS_AT_A_TIME);
            return keys;
        });
    }

    @Override
    public Optional<Unfinished> findUnfinished(Transaction tx, ByteString from, long throughStamp) {
        Optional<OrderRef> listed = ListedOrders.firstAwaitingArchive(tx, ByteString.EMPTY);
        if (listed.isPresent()) {
            return Optional.of(new Unfinished(from, listed.get().id()));
        }
        List<ByteString> orders = unsealedFrom(tx, from);
        return orders.stream()
                .map(OrderRef::new)
                .filter(order -> order.stamp() <= throughStamp && mayStillCall(tx, order))
                .findFirst()
                .map(order -> new Unfinished(order.key(), order.id()))
                .or(() -> orders.isEmpty()
                        ? Optional.empty()
                        : Optional.of(new Unfinished(Bytes.next(orders.getLast()), "")));
    }

    private static boolean mayStillCall(Transaction tx, OrderRef order) {
        try {
            return PersonalData.whyStillNeeded(StoredOrder.get(tx, order)).isPresent();
        } catch (UnreadableException _) {
            // It is shown to nobody, and calls no provider.
            return false;
        }
    }

    /** No call tells of that, since the other recovery may have begun from an earlier copy. */
    private static boolean mayHaveParkedWaitingOrders(Transaction tx) {
        return RecoveryRow.read(tx).getMissedARecovery() && Feature.WAITS.isOnAt(tx.clusterVersion());
    }

    /** An unfinished order whose key a listed one has too must not go on, though the row that would have named it is absent. */
    private static void takeIfUnfinished(Transaction tx, OrderRef order, boolean takesAll) {
        OrderState state;
        try {
            state = StoredOrder.get(tx, order).state();
        } catch (UnreadableException _) {
            // It is shown to nobody, and calls no provider.
            if (takesAll) {
                UndecidedOrders.take(tx, order, note -> note);
            }
            return;
        }
        if (state.isFinished()) {
            return;
        }
        if (state.isUnderWay() && state.isHeldBack() && mayHaveParkedWaitingOrders(tx)) {
            UndecidedOrders.take(tx, order, note -> note.setMayHaveBeenParked(true));
        }
        if (!state.keyDigest.isEmpty()
                && UndecidedOrders.isUnchecked(tx, OrderKeys.keyNameOf(order.key(), state.keyDigest))) {
            UndecidedOrders.take(
                    tx,
                    order,
                    note -> note.setKeyContested(
                            note.getKeyContested() || note.getUncheckedKey().isEmpty()));
        } else if (takesAll || RecoveryRow.read(tx).getDoubtsAll()) {
            // An adapter that has lost calls lists none of them, so a waiting order is looked up too.
            UndecidedOrders.take(tx, order, note -> note);
        }
    }

    @Override
    public Map<Integer, OutageClock> outageClocks(Transaction tx) {
        return IntStream.range(0, Tables.OUTAGE_CLOCKS.size())
                .boxed()
                .collect(Collectors.toMap(
                        step -> step, step -> Tables.OUTAGE_CLOCKS.get(step).get(tx)));
    }

    @Override
    public long lastStamp(Transaction tx) {
        return Backlogs.lastStamp(tx);
    }

    @Override
    public long presentStamp(Transaction tx) {
        return Math.max(lastStamp(tx), Stamps.firstAt(tx.wallMillis()));
    }

    @Override
    public List<ByteString> undecided(Transaction tx, ByteString from, int most) {
        return UndecidedOrders.from(tx, from, most);
    }

    @Override
    public List<ByteString> takeAwaited(Transaction tx, int most) {
        return UndecidedOrders.takeAwaited(tx, most);
    }

    @Override
    public boolean mayStayInDoubt(List<Verdict> calls, boolean lasting) {
        // Each refund remembers one key, and the steps may take over the others.
        long ofSteps = lasting ? calls.stream().filter(Ledger::mayGoToItsStep).count() : 0;
        return calls.size() - ofSteps
                == calls.stream()
                        .filter(call -> call.getOperation().equals(Operation.REFUND.word()))
                        .flatMap(call -> RefundKeys.refundIn(call.getKey()).stream())
                        .map(refund -> refund.getId())
                        .distinct()
                        .count();
    }

    @Override
    public boolean decide(Transaction tx, Subject subject, List<Verdict> calls, Set<String> inDoubt) {
        OrderRef ref = new OrderRef(subject.key());
        RecoveryNote note = UndecidedOrders.find(tx, ref);
        if (note == null) {
            return true;
        }
        Ledger ledger = new Ledger(ref.id(), RefundKeys.withReturns(calls, note.getReturnedRefundsList()), inDoubt);
        Optional<StoredOrder> order = StoredOrder.find(tx, subject);
        // No list has named its key, as when payment has deleted its calls.
        if (order.isEmpty() && !mayBeArchived(tx, ref) && ledger.hasAnyEffect()) {
            StoredRecovery recovery = RecoveryRow.read(tx);
            if (recovery.hasAsked() && !recovery.getAsked().getForgetLostOrders()) {
                return false;
            }
            order = Optional.of(bringBack(tx, ref, note.getListedTotal(), note.getListedCurrency(), ByteString.EMPTY));
        }
        order.ifPresentOrElse(
                stored -> decide(stored, withKnownFailure(stored, ledger), note),
                () -> decideAbsent(tx, subject, ledger, note));
        UndecidedOrders.remove(tx, ref);
        return true;
    }

    /** A provider keeps no sign of a failed challenge once it is voided, so a restored adapter can't show that. The order's wait for a card does. */
    private static Ledger withKnownFailure(StoredOrder order, Ledger ledger) {
        Wait wait = order.state().waits.getPayment().getWait();
        return wait.getNeeds() != Wait.Need.PAYMENT_TOKEN
                        || wait.getPaymentReference().isEmpty()
                ? ledger
                : new Ledger(
                        ledger.order(),
                        ResumeKeys.withFailure(
                                ledger.order(), ledger.calls(), wait.getPaymentReference(), wait.getDeclineCode()),
                        ledger.inDoubt());
    }

    private static void decide(StoredOrder order, Ledger ledger, RecoveryNote note) {
        OrderState state = order.state();
        Status before = state.status;
        boolean hasBasket = PackedBasket.hasLines(order.subject().body());
        if (state.free && ledger.latestAuthorization().isPresent()) {
            // A lost order of an earlier release, which authorized even a total of zero.
            order.change(lost -> lost.free = false);
            order.apply(new Fact.HoldFound(Hold.UNKNOWN, 0));
        }
        if (note.getKeyContested()) {
            contest(order.tx(), order.ref(), state.keyDigest, claimOf(statusBy(ledger, state), ledger, hasBasket));
        }
        boolean toCancel = new RecoveredOrder(order, ledger, note).recover();
        count(order.tx(), toCancel ? Status.CANCELLED : order.status() == before ? Status.PENDING : order.status());
    }

    private static Status statusBy(Ledger ledger, OrderState stored) {
        return Ruling.endingOf(stored, ledger).map(Fact.Ending::status).orElse(stored.status);
    }

    private static void decideAbsent(Transaction tx, Subject subject, Ledger ledger, RecoveryNote note) {
        OrderRef ref = new OrderRef(subject.key());
        Status status = statusBy(ledger, new OrderState());
        Optional<ListedOrder> postponed = note.getWentOn() ? ListedOrders.postpone(tx, ref) : Optional.empty();
        if (postponed.isEmpty()) {
            finishSteps(tx, subject, ledger, status);
        } else if (note.getKeyContested()) {
            contest(tx, ref, postponed.get().getKeyDigest(), claimOf(status, ledger, false));
        }
    }

    private static void contest(Transaction tx, OrderRef order, ByteString key, Claim claim) {
        if (hasBestClaim(tx, order, key, claim)
                && !ClientKeys.holderOf(tx, order, key).equals(OptionalLong.of(order.stamp()))) {
            ClientKeys.takeBack(tx, order, key);
        }
    }

    private static Claim claimOf(Status status, Ledger ledger, boolean hasBasket) {
        if (status == Status.CONFIRMED) {
            return Claim.CONFIRMED;
        }
        if (ledger.hasAnyEffect()) {
            return hasBasket ? Claim.AUTHORIZED : Claim.LOST_AND_AUTHORIZED;
        }
        if (status == Status.CANCELLED) {
            return hasBasket ? Claim.CANCELLED : Claim.LOST_AND_CANCELLED;
        }
        return hasBasket ? Claim.STORED : Claim.LOST;
    }

    /** An archived order owes nothing at payment, but the warehouse may not have undone its part yet. */
    private static void finishSteps(Transaction tx, Subject subject, Ledger ledger, Status status) {
        OrderRef ref = new OrderRef(subject.key());
        List<Shipment> shipments = ShipmentNotes.shipmentsIn(ledger.calls());
        boolean erased = ledger.hasNote(Decision.ERASED);
        if (erased) {
            // The search of the archive may yet find a copy from before the erasure.
            ErasureQueue.add(tx, ref);
        }
        if ((erased || !ledger.refunds().isEmpty() || !shipments.isEmpty()) && mayBeArchived(tx, ref)) {
            ArchivedChanges.keep(tx, ref, ledger.refunds(), shipments, erased);
        }
        StepPlans plans = new StepPlans(ledger);
        if (status != Status.CONFIRMED) {
            plans.dismiss(ledger.dismissedSteps());
            plans.undoAtWarehouse();
        }
        new OrderWork(tx, subject, 0)
                .publish(new OrderRecovered(plans.outcome(tx).build()));
        count(tx, Status.PENDING);
    }

    /** @param ending the final status that recovery has given the order, or any other if none */
    private static void count(Transaction tx, Status ending) {
        RecoveryRow.change(tx, row -> {
            RecoveryFindings.Builder findings = row.getReportBuilder().getFindingsBuilder();
            findings.setOrders(findings.getOrders() + 1)
                    .setConfirmed(findings.getConfirmed() + (ending == Status.CONFIRMED ? 1 : 0))
                    .setRejected(findings.getRejected() + (ending == Status.REJECTED ? 1 : 0))
                    .setCancelled(findings.getCancelled() + (ending == Status.CANCELLED ? 1 : 0));
        });
    }
}
