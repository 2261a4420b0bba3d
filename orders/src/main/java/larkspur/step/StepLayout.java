package larkspur.step;

import com.google.protobuf.ByteString;
import java.util.function.BiConsumer;
import larkspur.events.CallFormat;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.events.RequestRecord;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.Half;
import larkspur.spi.Layout;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Rows;
import larkspur.spi.Subject;
import larkspur.spi.Table;
import larkspur.step.v1.StepRow;
import larkspur.step.v1.StepRow.Cancellation;
import org.jspecify.annotations.Nullable;

/** A step's state as a record and as a row. */
record StepLayout(Operation forward) implements Layout<StepState> {
    static final Table<StepRow> ROWS = new Table<>('s', StepRow.getDefaultInstance());
    private static final CallFormat CALLS = CallFormat.ORDERS;

    /** A record's first number is the phase and these bits. Formats before 4 have none of them. */
    private static final int PHASE = (1 << 3) - 1;

    /** Nothing but the request follows. */
    private static final int HEALTHY = 1 << 3;

    /** The request is that of the earlier state, and is left out. */
    private static final int SAME_REQUEST = 1 << 4;

    @Override
    public StepState copy(StepState state) {
        return state;
    }

    @Override
    public void write(StepState state, RecordWriter record) {
        writeChange(null, state, record);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // An equal request would only be written again.
    public void writeChange(@Nullable StepState earlier, StepState state, RecordWriter record) {
        Phase phase = state.phase();
        boolean healthy = state.isHealthy();
        boolean sameRequest = state.request() == requestOf(earlier);
        record.number(
                StoredPhase.kindOf(phase).getNumber() | (healthy ? HEALTHY : 0) | (sameRequest ? SAME_REQUEST : 0));
        if (!healthy) {
            writeIfAny(phase.made(), CallKey::write, record);
        }
        if (!sameRequest) {
            writeIfAny(state.request(), RequestRecord::write, record);
        }
        if (!healthy) {
            writeTrouble(state, phase, record);
        }
    }

    private static void writeTrouble(StepState state, Phase phase, RecordWriter record) {
        writeIfAny(phase.next(), CALLS::write, record);
        writeIfAny(phase.refused(), CALLS::write, record);
        record.number(state.endedInReplay());
        record.number(state.tries().forward())
                .number(state.tries().undo())
                .number(state.tries().capture());
        record.number(state.hold().heldInReplay())
                .flag(state.hold().confirmed())
                .number(state.hold().reversalFailingSince());
        record.number(state.cancellation().getNumber());
    }

    @Override
    public StepState read(RecordReader record) {
        return readChange(null, record);
    }

    @Override
    public StepState readChange(@Nullable StepState earlier, RecordReader record) {
        int head = record.count();
        StepRow.Phase kind = StepRow.Phase.forNumber(head & PHASE);
        boolean healthy = (head & HEALTHY) != 0;
        CallKey made = !healthy && record.flag() ? CallKey.read(record) : null;
        CallRequest request = requestOf(earlier);
        if ((head & SAME_REQUEST) == 0) {
            request = record.flag() ? RequestRecord.read(record) : null;
        }
        if (healthy) {
            return StepState.healthyIn(new StoredPhase(kind, CallKey.after(0), null, null).toPhase(), request);
        }
        Call next = record.flag() ? CALLS.read(record) : null;
        Call refused = record.flag() ? CALLS.read(record) : null;
        return new StepState(
                new StoredPhase(kind, made, next, refused).toPhase(),
                request,
                record.count(),
                new StepState.Tries(record.count(), record.count(), record.count()),
                record.format() < 3 ? readOldHold(record) : readHold(record),
                record.format() < 3 ? Cancellation.NOT_CANCELLED : Cancellation.forNumber(record.count()));
    }

    private static @Nullable CallRequest requestOf(@Nullable StepState state) {
        return state == null ? null : state.request();
    }

    private static StepState.Hold readHold(RecordReader record) {
        return new StepState.Hold(record.count(), record.flag(), record.number());
    }

    /** Release 0.2.0 logged no hold. It ended the record with one number that is no longer used, and 0.3.0 with three. */
    private static StepState.Hold readOldHold(RecordReader record) {
        boolean hasHold = record.format() == 2;
        StepState.Hold hold = hasHold ? readHold(record) : StepState.Hold.NONE;
        record.skip(hasHold ? 3 : 1);
        return hold;
    }

    @Override
    public @Nullable StepState load(Rows rows, Subject subject) {
        StepRow row = ROWS.get(rows, subject.key());
        if (row == null) {
            return null;
        }
        StoredPhase phase = new StoredPhase(
                row.getPhase(),
                row.getKey().isEmpty() ? null : new CallKey(0, row.getKey()),
                row.hasCall() ? CALLS.load(subject, row.getCall()) : null,
                row.hasRefused() ? CALLS.load(subject, row.getRefused()).withDoubt(row.getRefusedInDoubt()) : null);
        return new StepState(
                phase.toPhase(),
                row.getRequest().isEmpty() ? null : CallFormat.loadRequest(subject, row.getRequest()),
                row.getEndedInReplay(),
                row.getTriesCount() == 0
                        ? StepState.Tries.NONE
                        : new StepState.Tries(
                                row.getTries(0), row.getTries(1), row.getTriesCount() > 2 ? row.getTries(2) : 0),
                new StepState.Hold(row.getHeldInReplay(), row.getConfirmed(), row.getReversalFailingSince()),
                row.getCancellation());
    }

    @Override
    public void store(Rows rows, Subject subject, @Nullable StepState state, boolean loaded) {
        if (state == null) {
            if (loaded) {
                ROWS.delete(rows, subject.key());
            }
        } else if (loaded) {
            ROWS.put(rows, subject.key(), rowOf(subject, state));
        } else {
            ROWS.insert(rows, subject.key(), rowOf(subject, state));
        }
    }

    private StepRow rowOf(Subject subject, StepState state) {
        Phase phase = state.phase();
        StepRow.Builder row = StepRow.newBuilder()
                .setPhase(StoredPhase.kindOf(phase))
                .setCancellation(state.cancellation())
                .setEndedInReplay(state.endedInReplay())
                .addTries(state.tries().forward())
                .addTries(state.tries().undo())
                .addTries(state.tries().capture())
                .setHeldInReplay(state.hold().heldInReplay())
                .setConfirmed(state.hold().confirmed())
                .setReversalFailingSince(state.hold().reversalFailingSince());
        CallKey key = phase.made();
        if (key != null) {
            row.setKey(key.text(new OrderRef(subject.key()).id(), forward));
        }
        CallRequest request = state.request();
        if (request != null) {
            row.setRequest(CallFormat.storeRequest(subject, forward, request));
        }
        Call call = phase.next();
        if (call != null) {
            row.setCall(CALLS.store(subject, call));
        }
        Call refused = phase.refused();
        if (refused != null) {
            row.setRefused(CALLS.store(subject, refused)).setRefusedInDoubt(refused.inDoubt());
        }
        return row.build();
    }

    private static <T> void writeIfAny(@Nullable T value, BiConsumer<T, RecordWriter> writer, RecordWriter record) {
        record.flag(value != null);
        if (value != null) {
            writer.accept(value, record);
        }
    }

    static void divide(Rows rows, Half half) {
        half.dropByBucket(rows, ROWS, ByteString.EMPTY);
    }
}
