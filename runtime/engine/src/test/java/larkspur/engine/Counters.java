package larkspur.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import java.util.Set;
import java.util.function.LongConsumer;
import larkspur.engine.transactions.OpenTransaction;
import larkspur.spi.Bytes;
import larkspur.spi.Message;
import larkspur.spi.RequestHandler;
import larkspur.spi.Table;
import larkspur.spi.Transaction;
import larkspur.spi.v1.Envelope;

/**
 * Two toy services that are not idempotent at all, so that any event which the runtime loses, repeats or reorders shows.
 * A request is a word: {@code emit} publishes the next number, {@code tick} a 1 about no subject,
 * {@code replay} redelivers what is parked, and any other reads the counter of that name.
 */
final class Counters implements RequestHandler<StringValue, UInt64Value> {
    static final int PAYLOAD_BYTES = 2000;
    private static final Table<UInt64Value> COUNTS = new Table<>('c', UInt64Value.getDefaultInstance());
    private static final ByteString SUBJECT = ByteString.copyFromUtf8("numbers");

    private final boolean source;
    /** Runs after the handler's writes, and may throw. */
    LongConsumer bug = _ -> {};

    Runnable reportingBug = () -> {};
    /** How often {@code ten taken} has been asked. */
    int looks;

    Runnable onLook = () -> {};

    Counters(boolean source) {
        this.source = source;
    }

    @Override
    public String name() {
        return source ? "source" : "sink";
    }

    @Override
    public int number() {
        return source ? 0 : 1;
    }

    @Override
    public Set<Integer> publishes() {
        return source ? Set.of(1, 2) : Set.of();
    }

    @Override
    public Set<Integer> reactsTo() {
        return source ? Set.of() : Set.of(1);
    }

    @Override
    public void onEvent(Transaction tx, Message event) {
        long number = Bytes.longAt(event.envelope().getPayload(), 0);
        add(tx, "sum", number);
        if (add(tx, "taken", 1) != number) {
            add(tx, "out of order", 1);
        }
        bug.accept(number);
    }

    @Override
    public void onParked(Transaction tx, Message event, String error) {
        reportingBug.run();
        add(tx, "parked", 1);
    }

    @Override
    public UInt64Value answer(Transaction tx, StringValue request) {
        switch (request.getValue()) {
            case "emit" -> {
                ByteString payload = Bytes.of(add(tx, "emit", 1)).concat(ByteString.copyFrom(new byte[PAYLOAD_BYTES]));
                publish(
                        tx,
                        Envelope.newBuilder()
                                .setType(1)
                                .setSubject(SUBJECT)
                                .setPayload(payload)
                                .build());
            }
            case "tick" ->
                publish(
                        tx,
                        Envelope.newBuilder().setType(1).setPayload(Bytes.of(1)).build());
            case "drop 1", "drop 40" -> {
                for (int row = 0; row < Integer.parseInt(request.getValue().substring(5)); row++) {
                    add(tx, "row " + row, 1);
                }
                ((OpenTransaction) tx).drop();
                add(tx, "row 0", 1);
                add(tx, "kept", 1);
            }
            case "noise" -> publish(tx, Envelope.newBuilder().setType(2).build());
            case "replay" -> tx.takeParked(SUBJECT).forEach(tx::redeliver);
            case "emitted" -> {
                return UInt64Value.of(count(tx, "emit"));
            }
            case "outbox rows" -> {
                long[] rows = {0};
                new Table<>('O', Empty.getDefaultInstance())
                        .scan(tx, ByteString.EMPTY, ByteString.EMPTY, (_, _) -> ++rows[0] > 0);
                return UInt64Value.of(rows[0]);
            }
            case "ten taken" -> {
                looks++;
                onLook.run();
                if (count(tx, "taken") < 10) {
                    tx.awaitChange(COUNTS, ByteString.copyFromUtf8("taken"), taken -> taken.getValue() >= 10);
                }
                return UInt64Value.of(count(tx, "taken"));
            }
            default -> tx.awaitChange(COUNTS, request.getValueBytes());
        }
        return UInt64Value.of(count(tx, request.getValue()));
    }

    @Override
    public boolean isRepeatable(StringValue request) {
        return !request.getValue().equals("emit");
    }

    @Override
    public boolean isSheddable(StringValue request) {
        return request.getValue().equals("emit");
    }

    @Override
    public Parser<StringValue> requests() {
        return StringValue.parser();
    }

    @Override
    public Parser<UInt64Value> replies() {
        return UInt64Value.parser();
    }

    private static void publish(Transaction tx, Envelope event) {
        tx.publish(new Message(tx.subject(event.getSubject()), event));
    }

    private static long count(Transaction tx, String name) {
        return COUNTS.getOrEmpty(tx, ByteString.copyFromUtf8(name)).getValue();
    }

    private static long add(Transaction tx, String name, long amount) {
        long sum = count(tx, name) + amount;
        COUNTS.put(tx, ByteString.copyFromUtf8(name), UInt64Value.of(sum));
        return sum;
    }
}
