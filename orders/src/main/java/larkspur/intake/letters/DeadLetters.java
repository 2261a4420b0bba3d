package larkspur.intake.letters;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.RestoreMarks;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Trouble;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Causes;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.DeadLetterPage;
import larkspur.intake.v1.LetterCounts;
import larkspur.intake.v1.LetterRow;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Rows;
import larkspur.spi.Transaction;

/**
 * The operators' index of all that a shard's services have parked. The parked work itself stays with its service. A letter's
 * key is its cause (step, reason) and then its order, so a filter reads only what it matches.
 */
public final class DeadLetters {
    private static final int CAUSE_BYTES = 2;

    private DeadLetters() {}

    /** A dead letter as it is stored. */
    public record Filed(ByteString key, LetterRow row) {
        public OrderRef order() {
            return new OrderRef(key.substring(CAUSE_BYTES));
        }

        public boolean isPayments() {
            return key.byteAt(0) == Step.PAYMENT_VALUE;
        }

        public boolean matches(DeadLetterFilter filter) {
            return DeadLetters.matches(filter, key.byteAt(0) << Byte.SIZE | Byte.toUnsignedInt(key.byteAt(1)));
        }

        DeadLetter view(Transaction tx) {
            DeadLetter.Builder view = DeadLetter.newBuilder();
            if (Feature.NAMED_DEAD_LETTERS.isOnAt(tx.clusterVersion())) {
                view.setNumber(row.getNumber());
            }
            return view.setService(service(key.byteAt(0)))
                    .setReasonValue(key.byteAt(1))
                    .setOrder(OrderName.newBuilder()
                            .setCustomer(order().customer())
                            .setId(order().id()))
                    .setError(row.getError())
                    .setParkedAt(row.getParkedAt())
                    .build();
        }
    }

    /** Files a letter about a call that the step is still making. It gives way to any other letter of the step. */
    public static void warn(StoredOrder order, Step step, String error) {
        if (letterOf(order.state(), step).isEmpty()) {
            Letter letter = Trouble.letter(step, Reason.PROCESSING_ERROR, false);
            add(
                    order,
                    letter.toBuilder()
                            .setWarns(
                                    Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion()))
                            .build(),
                    error);
        }
    }

    /** Such a call has its answer. If another of the step's still fails, its next try files the letter again. */
    public static void removeWarning(StoredOrder order, Step step) {
        removeIf(order, letter -> letter.getWarns() && letter.getStep() == step);
    }

    /**
     * Files a letter, unless the order has one from that step already: a replay takes up all that a step has parked. But the letter of
     * forward work replaces any other, since it says why the order is stuck.
     */
    public static void file(StoredOrder order, Step step, Reason reason, String error, boolean forward) {
        removeIf(order, letter -> letter.getStep() == step && (letter.getWarns() || (forward && !letter.getForward())));
        Optional<Filed> earlier = at(order, step);
        if (earlier.isEmpty()) {
            add(order, Trouble.letter(step, reason, forward), error);
        } else if (reason == Reason.PROVIDER_REFUSED) {
            // A replay would now do more than whoever saw the letter expects.
            replace(order, earlier.get(), earlier.get().row().toBuilder().setNumber(LetterNumbers.next(order.tx())));
        }
    }

    /** Files the letter of a capture that recovery parks, under the reason for which its order had been stuck. */
    public static void fileCaptureOfStuckOrder(StoredOrder order, Reason reason, String error) {
        removeIf(order, letter -> letter.getStep() == Step.PAYMENT);
        Letter letter = Trouble.letter(Step.PAYMENT, reason, false);
        add(order, letter.toBuilder().setOfStuckOrder(true).build(), error);
    }

    private static void add(StoredOrder order, Letter letter, String error) {
        Transaction tx = order.tx();
        keep(order, Stream.concat(order.state().trouble.letters().stream(), Stream.of(letter)));
        long number = LetterNumbers.next(tx);
        Tables.DEAD_LETTERS.insert(
                tx,
                keyOf(order, letter),
                LetterRow.newBuilder()
                        .setError(error)
                        .setParkedAt(tx.wallMillis())
                        .setNumber(number)
                        .build());
        recount(tx, letter, 1);
    }

    static Optional<Filed> at(StoredOrder order, Step step) {
        return letterOf(order.state(), step).map(letter -> filed(order, letter));
    }

    static void replace(StoredOrder order, Filed letter, LetterRow.Builder row) {
        Tables.DEAD_LETTERS.put(order.tx(), letter.key(), row.build());
    }

    /** Whether every letter of the order has one of these numbers. */
    public static boolean areAmong(StoredOrder order, List<Long> numbers) {
        return of(order, DeadLetterFilter.getDefaultInstance()).stream()
                .allMatch(letter -> numbers.contains(letter.row().getNumber()));
    }

    private static Optional<Letter> letterOf(OrderState state, Step step) {
        return state.trouble.letters().stream()
                .filter(letter -> letter.getStep() == step)
                .findFirst();
    }

    private static Filed filed(StoredOrder order, Letter letter) {
        ByteString key = keyOf(order, letter);
        return new Filed(key, Tables.DEAD_LETTERS.getOrEmpty(order.tx(), key));
    }

    /** Whether a final order's parked call is known not to have executed, so that an operator may give it up. */
    public static boolean isDismissible(Letter letter) {
        return letter.getReason() == Reason.PROVIDER_REFUSED || RestoreMarks.isOfRecovery(letter);
    }

    public static void removeAll(StoredOrder order) {
        removeIf(order, _ -> true);
    }

    public static void removeIf(StoredOrder order, Predicate<Letter> test) {
        for (Letter letter : order.state().trouble.letters()) {
            if (test.test(letter)) {
                Tables.DEAD_LETTERS.delete(order.tx(), keyOf(order, letter));
                recount(order.tx(), letter, -1);
                keep(order, order.state().trouble.letters().stream().filter(kept -> !kept.equals(letter)));
            }
        }
    }

    private static void keep(StoredOrder order, Stream<Letter> letters) {
        order.change(state -> state.trouble = state.trouble.withLetters(letters.toList()));
    }

    /** Up to {@code limit} matching letters whose keys are not below {@code from}. */
    public static List<Filed> find(Transaction tx, DeadLetterFilter filter, ByteString from, int limit) {
        List<Filed> found = new ArrayList<>();
        for (int cause : matching(tx, filter).keySet()) {
            if (found.size() < limit) {
                Tables.DEAD_LETTERS.scan(
                        tx,
                        prefixOf(cause),
                        from,
                        (key, row) -> found.add(new Filed(key, row)) && found.size() < limit);
            }
        }
        return found;
    }

    public static void forEach(Transaction tx, Consumer<Filed> visitor) {
        Tables.DEAD_LETTERS.scan(tx, ByteString.EMPTY, ByteString.EMPTY, (key, row) -> {
            visitor.accept(new Filed(key, row));
            return true;
        });
    }

    public static DeadLetterPage.Builder page(Transaction tx, ListDeadLetters request) {
        DeadLetterPage.Builder page = DeadLetterPage.newBuilder();
        if (request.hasOrder()) {
            StoredOrder.find(tx, request.getOrder())
                    .ifPresent(order ->
                            of(order, request.getFilter()).forEach(letter -> page.addDeadLetters(letter.view(tx))));
            return page;
        }
        for (Filed letter : find(tx, request.getFilter(), request.getCursor(), request.getLimit() + 1)) {
            if (page.getDeadLettersCount() < request.getLimit()) {
                page.addDeadLetters(letter.view(tx));
            } else {
                page.setNextCursor(letter.key());
            }
        }
        return page;
    }

    public static List<Filed> of(StoredOrder order, DeadLetterFilter filter) {
        return order.state().trouble.letters().stream()
                .filter(letter -> matches(filter, causeOf(letter)))
                .map(letter -> filed(order, letter))
                .toList();
    }

    public static Causes.Builder causes(Transaction tx, DeadLetterFilter filter) {
        Causes.Builder causes = Causes.newBuilder().setLastNumber(LetterNumbers.last(tx));
        matching(tx, filter)
                .forEach((cause, count) -> causes.addCauses(Causes.Cause.newBuilder()
                        .setService(service(cause >> Byte.SIZE))
                        .setReasonValue(cause & 0xFF)
                        .setCount(count)));
        return causes;
    }

    public static long count(Transaction tx, DeadLetterFilter filter) {
        return matching(tx, filter).values().stream().mapToLong(Long::longValue).sum();
    }

    /** The first letter whose key is not below this one. Its row is empty if it can't be read. */
    public static Optional<Filed> first(Rows rows, ByteString from) {
        List<Filed> found = new ArrayList<>();
        Tables.DEAD_LETTERS.lenient().scan(rows, ByteString.EMPTY, from, (key, row) -> !found.add(new Filed(key, row)));
        return found.stream().findFirst();
    }

    /** Drops the letters of the other half of a split. */
    public static void divide(Transaction tx, Half half) {
        LetterCounts.Builder counts = Tables.LETTER_COUNTS.get(tx).toBuilder();
        for (int cause : matching(tx, DeadLetterFilter.getDefaultInstance()).keySet()) {
            List<ByteString> orders = half.dropBySubject(
                    tx, Tables.DEAD_LETTERS, prefixOf(cause), (key, _) -> key.substring(CAUSE_BYTES));
            counts.putByCause(cause, orders.stream().filter(half::owns).count());
        }
        Tables.LETTER_COUNTS.set(tx, counts.build());
    }

    private static SortedMap<Integer, Long> matching(Transaction tx, DeadLetterFilter filter) {
        SortedMap<Integer, Long> counts =
                new TreeMap<>(Tables.LETTER_COUNTS.get(tx).getByCauseMap());
        counts.entrySet().removeIf(count -> count.getValue() == 0 || !matches(filter, count.getKey()));
        return counts;
    }

    private static boolean matches(DeadLetterFilter filter, int cause) {
        return (filter.getService().isEmpty() || filter.getService().equals(service(cause >> Byte.SIZE)))
                && (filter.getReason() == Reason.NO_REASON || filter.getReasonValue() == (cause & 0xFF));
    }

    private static void recount(Transaction tx, Letter letter, int delta) {
        LetterCounts counts = Tables.LETTER_COUNTS.get(tx);
        int cause = causeOf(letter);
        Tables.LETTER_COUNTS.set(
                tx,
                counts.toBuilder()
                        .putByCause(cause, counts.getByCauseOrDefault(cause, 0) + delta)
                        .build());
    }

    private static String service(int step) {
        return Steps.service(Step.forNumber(step));
    }

    private static int causeOf(Letter letter) {
        return letter.getStepValue() << Byte.SIZE | letter.getReasonValue();
    }

    private static ByteString prefixOf(int cause) {
        return Bytes.of(cause).substring(Long.BYTES - CAUSE_BYTES);
    }

    private static ByteString keyOf(StoredOrder order, Letter letter) {
        return prefixOf(causeOf(letter)).concat(order.ref().key());
    }
}
