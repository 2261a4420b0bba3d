package larkspur.engine.calls;

import com.google.protobuf.ByteString;
import java.util.function.BiPredicate;
import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Traits;
import larkspur.engine.transactions.ProviderTime;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.Slot;
import larkspur.engine.transactions.Slots;
import larkspur.engine.v1.StoredTask;
import larkspur.spi.Call;
import larkspur.spi.Caller;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.StoredCall;
import org.jspecify.annotations.Nullable;

/**
 * A call that has not had its verdict. While it waits it is a row of a {@link TaskQueue}. In flight it is part of its subject's
 * slot, and that alone says that it is in doubt.
 */
final class Task extends Slot.Pin implements Traits {
    private static final int OWN_BYTES = 256;
    private static final long UNDATED = Long.MAX_VALUE;
    private static final int FIRST_FORMAT_WITH_TROUBLE_FLAG = 4;

    /** A task's place in a queue. */
    record Place(long dueMillis, long number) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return dueMillis != other.dueMillis
                    ? Long.compare(dueMillis, other.dueMillis)
                    : Long.compare(number, other.number);
        }
    }

    private final ProviderBinding binding;

    Slot subject;

    /** In flight, it is in doubt only if an earlier request had put it so. */
    Call call;

    /** Rises in its store. A retry takes a new one. */
    long number;

    /** The outage clock when the task was made. */
    long outageMillis;

    /** When the call was asked for, on the store's elapsed time. A slot doesn't log it, so a new leader may set a later time. */
    long sinceMillis = UNDATED;

    CallTrouble trouble = CallTrouble.NONE;

    /** While it waits. */
    ByteString rowKey = ByteString.EMPTY;

    @Nullable
    CallAttempt attempt;

    /** While it is in its slot. */
    CallAges.@Nullable Cohort cohort;

    private int @Nullable [] traits;

    Task(int service, ProviderBinding binding, Slot subject, Call call, long number) {
        super(service);
        this.binding = binding;
        this.subject = subject;
        this.call = call;
        this.number = number;
    }

    /** Gives a task that came without a time the earliest at which it is known to have existed. */
    Task datedBy(long knownMillis) {
        if (sinceMillis == UNDATED) {
            sinceMillis =
                    Math.max(0, trouble.isFailing() ? Math.min(trouble.failingSince(), knownMillis) : knownMillis);
        }
        return this;
    }

    Place place() {
        return new Place(trouble.dueMillis(), number);
    }

    /** Reads a task that an earlier leader had in flight. */
    static Task read(int service, ProviderBinding binding, Slot subject, RecordReader record) {
        Call call = binding.format().read(record);
        boolean mayHaveTrouble = record.format() < FIRST_FORMAT_WITH_TROUBLE_FLAG || record.flag();
        long dueMillis = mayHaveTrouble ? record.number() : 0;
        Task task = new Task(service, binding, subject, call.inDoubt() ? call : call.withDoubt(true), record.number());
        Gate.Lane retryLane = mayHaveTrouble && record.flag() ? Gate.Lane.SECOND : null;
        task.outageMillis = record.number();
        if (mayHaveTrouble) {
            long failingSince = record.flag() ? record.number() : CallTrouble.NOT_FAILING;
            task.trouble = new CallTrouble(retryLane, dueMillis, failingSince, record.text(), 0, 0);
        }
        return task;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // An equal one only takes a few more bytes.
    protected void write(RecordWriter record) {
        binding.format().write(call, record);
        if (trouble == CallTrouble.NONE) {
            record.flag(false).number(number).number(outageMillis);
            return;
        }
        record.flag(true)
                .number(trouble.dueMillis())
                .number(number)
                .flag(trouble.retryLane() != null)
                .number(outageMillis)
                .flag(trouble.isFailing());
        if (trouble.isFailing()) {
            record.number(trouble.failingSince());
        }
        record.text(trouble.error());
    }

    static Task load(
            int service,
            ProviderBinding binding,
            Call.Operation operation,
            Slot subject,
            Gate.Lane lane,
            Place place,
            StoredTask row) {
        Call call;
        try {
            call = binding.format().load(subject, row.getCall());
        } catch (UnreadableException | IllegalArgumentException _) {
            call = binding.format().salvage(operation, row.getCall());
        }
        Task task = new Task(service, binding, subject, call, place.number);
        task.outageMillis = row.getOutageMillis();
        task.sinceMillis = row.hasSinceMillis() ? row.getSinceMillis() : UNDATED;
        task.trouble = new CallTrouble(
                        lane.isFirstAttempt() ? null : lane,
                        place.dueMillis,
                        row.hasFailingSince() ? row.getFailingSince() : CallTrouble.NOT_FAILING,
                        row.getError(),
                        row.getThrottles(),
                        row.getUnusableSince())
                .orNone();
        return task;
    }

    /**
     * Leaves a slot that has been spilled, and takes along only what the call's row would hold. The old slot's body may have been erased
     * since, and would be logged again with each try.
     */
    void leaveSpilledSlot(Slots slots) {
        if (!subject.isListed() && subject.bodyBytes() > 0) {
            StoredCall stored = binding.format().store(subject, call);
            subject = slots.of(subject.key());
            var _ = binding.format().load(subject, stored);
        }
    }

    StoredTask toRow() {
        StoredTask.Builder row = StoredTask.newBuilder()
                .setCall(binding.format().store(subject, call))
                .setOutageMillis(outageMillis)
                .setSinceMillis(sinceMillis)
                .setUnusableSince(trouble.unusableSince())
                .setThrottles(trouble.throttles())
                .setError(trouble.error());
        return (trouble.isFailing() ? row.setFailingSince(trouble.failingSince()) : row).build();
    }

    /** A call in doubt may have been made in time, and an estimate of the provider's time shows nothing. */
    boolean hasExpired(ProviderTime time) {
        return call.deadline() != 0
                && !call.inDoubt()
                && time.isChecked(subject.key())
                && call.deadline() <= time.millis(subject.key());
    }

    /** Whether its service no longer wants it. A call in doubt must first have its key closed, unless the service does that. */
    boolean isWithdrawn(ServiceStore store) {
        return (!call.inDoubt() || binding.caller().withdrawsInDoubt()) && hasState(store, Caller::hasWithdrawn);
    }

    boolean isHeldBack(ServiceStore store) {
        return hasState(store, Caller::holdsBack);
    }

    private boolean hasState(ServiceStore store, BiPredicate<Caller, Object> test) {
        if (!call.operation().equals(binding.caller().forwardOperation()) || !store.isCurrent()) {
            return false;
        }
        try {
            Object state = store.slots().peek(store.slots().current(subject), store.number());
            return state != null && test.test(binding.caller(), state);
        } catch (RuntimeException _) {
            // The rule that takes the verdict meets the same row, and reports it.
            return false;
        }
    }

    @Override
    public int[] hashes() {
        if (traits == null) {
            traits = binding.provider().traitsOf(subject, call);
        }
        return traits;
    }

    /** About what it takes in memory, or in a request. */
    int bytes() {
        return OWN_BYTES + subject.bodyBytes();
    }
}
