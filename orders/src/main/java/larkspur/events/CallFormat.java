package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import larkspur.events.v1.ProviderRequest;
import larkspur.spi.Bytes;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Subject;
import larkspur.spi.v1.StoredCall;

/** How an order's calls are kept. A stored forward call holds the basket, so that it needs no other row when its turn comes. */
public enum CallFormat implements Call.Format {
    ORDERS;

    private static final List<Operation> OPERATIONS = List.of(Operation.values());

    /** A bit beside the operation's number. The record then has no key, replay or doubt. */
    private static final int FIRST_TRY = 1 << 6;

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void write(Call call, RecordWriter record) {
        boolean firstTry = call.key().isFirst() && call.replay() == 0 && !call.inDoubt();
        record.number(Operation.of(call).ordinal() | (firstTry ? FIRST_TRY : 0));
        RequestRecord.write(CallRequest.in(call), record);
        if (!firstTry) {
            call.key().write(record);
            record.number(call.replay()).flag(call.inDoubt());
        }
        record.number(call.deadline());
    }

    @Override
    public Call read(RecordReader record) {
        int head = record.count();
        Operation operation = OPERATIONS.get(head & ~FIRST_TRY);
        CallRequest request = RequestRecord.read(record);
        if ((head & FIRST_TRY) != 0) {
            return new Call(operation, request, CallKey.after(0), 0, false, record.number());
        }
        CallKey key = CallKey.read(record);
        int replay = record.count();
        boolean inDoubt = record.flag();
        record.skip(record.format() < 3 ? 1 : 0);
        return new Call(operation, request, key, replay, inDoubt, record.number());
    }

    @Override
    public StoredCall store(Subject subject, Call call) {
        String id = new OrderRef(subject.key()).id();
        return StoredCall.newBuilder()
                .setOperation(call.operation().word())
                .setSubject(subject.key())
                .setReplay(call.replay())
                .setReference(id)
                .setRequest(storeRequest(subject, Operation.of(call), CallRequest.in(call)))
                .setKey(call.key().text(id, call.operation()))
                .setTries(call.key().tries())
                .setInDoubt(call.inDoubt())
                .setTraceparent(subject.traceparent())
                .setDeadline(call.deadline())
                .build();
    }

    @Override
    public Call load(Subject subject, StoredCall stored) {
        subject.learn(ByteString.EMPTY, stored.getTraceparent());
        Operation operation = Operation.valueOf(stored.getOperation().toUpperCase(Locale.ROOT));
        return new Call(
                operation,
                loadRequest(subject, stored.getRequest()),
                hasFirstKey(subject, stored, operation) ? CallKey.after(0) : keyOf(stored, operation),
                stored.getReplay(),
                stored.getInDoubt(),
                stored.getDeadline());
    }

    @Override
    public Call salvage(Call.Operation operation, StoredCall stored) {
        CallKey key = keyOf(stored, operation);
        // A note's answer must never pass for that of a real undo.
        Optional<CallRequest> note =
                Decision.notedUnder(key).map(decision -> CallRequest.toNote(decision, ByteString.EMPTY, true));
        CallRequest request = note.orElseGet(() -> CallRequest.lost((Operation) operation));
        // With a deadline that has passed, the key is closed and nothing is sent.
        return new Call(operation, request, key, stored.getReplay(), true, note.isPresent() ? 0 : Holds.GONE);
    }

    /** Nearly all of a backlog has. Such a key needs no text in memory or in the log. */
    private static boolean hasFirstKey(Subject subject, StoredCall stored, Operation operation) {
        return stored.getTries() == 1
                && stored.getKey().equals(CallKey.after(0).text(new OrderRef(subject.key()).id(), operation));
    }

    private static CallKey keyOf(StoredCall stored, Call.Operation operation) {
        String series =
                CallKey.parse(stored.getKey(), stored.getReference(), operation).series();
        return stored.getKey().isEmpty()
                ? CallKey.after(stored.getTries())
                : new CallKey(series, stored.getTries(), stored.getKey());
    }

    public static ByteString storeRequest(Subject subject, Operation operation, CallRequest request) {
        ProviderRequest.Builder stored = ProviderRequest.newBuilder()
                .setAmount(request.amount())
                .setCurrency(request.currency())
                .setPaymentToken(request.paymentToken())
                .setKeyDigest(request.keyDigest())
                .setReason(request.reason() == null ? "" : request.reason().word())
                .setMayBeBooked(request.mayBeBooked())
                .setHoldExpiresAt(request.holdExpiresAt())
                .setRenews(request.renews())
                .setMemo(request.memo())
                .setAmended(request.amended());
        CallKey of = request.of();
        if (of == null) {
            stored.setBasket(subject.body());
        } else {
            stored.setOf(of.text(new OrderRef(subject.key()).id(), operation.forward()));
        }
        return stored.build().toByteString();
    }

    public static CallRequest loadRequest(Subject subject, ByteString bytes) {
        ProviderRequest stored = Bytes.decode(ProviderRequest.parser(), bytes);
        subject.learn(stored.getBasket(), "");
        return new CallRequest(
                stored.getAmount(),
                stored.getCurrency().intern(),
                stored.getPaymentToken(),
                stored.hasBasket() ? null : new CallKey(0, stored.getOf()),
                stored.getKeyDigest(),
                Decision.of(stored.getReason()).orElse(null),
                stored.getHoldExpiresAt(),
                stored.getRenews(),
                stored.getMayBeBooked(),
                stored.getMemo(),
                stored.getAmended());
    }
}
