package larkspur.engine.calls;

import com.google.protobuf.ByteString;
import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Traits;
import larkspur.engine.transactions.ProviderTime;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.Slot;
import larkspur.engine.v1.StoredTask;
import larkspur.spi.Call;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.UnreadableException;
import org.jspecify.annotations.Nullable;

/**
 * A call that has not had its verdict. While it waits it is a row of a {@link TaskQueue}. In flight it is part of its subject's
 * slot, and that alone says that it is in doubt.
 */
final class Task extends Slot.Pin implements Traits {
    static final long NOT_FAILING = Long.MIN_VALUE;

    private static final int OWN_BYTES = 256;

    /** A task's place in a queue. First attempts are all due at 0. */
    record Place(long dueMillis, long number) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return dueMillis != other.dueMillis
                    ? Long.compare(dueMillis, other.dueMillis)
                    : Long.compare(number, other.number);
        }
    }

    private final ProviderBinding outlet;

    Slot subject;

    /** In flight, it is in doubt only if an earlier request had put it so. */
    Call call;

    Place place;

    /** While it waits. */
    ByteString rowKey = ByteString.EMPTY;

    /** That of the queue in which it waits, or last waited. Null for a first attempt, whose lane follows from its call. */
    Gate.@Nullable Lane retryLane;

    /** How many of its last tries were throttled, in a row. A slot doesn't log it. */
    int throttles;

    /** The outage clock when the task was made. */
    long outageMillis;

    /** On the store's elapsed time. */
    long failingSince = NOT_FAILING;

    /** Since when every look-up has got an answer that could not be used, or 0. A slot doesn't log it, so a new leader may wait longer. */
    long unusableSince;

    String error = "";

    @Nullable
    CallAttempt attempt;

    private int @Nullable [] traits;

    Task(int service, ProviderBinding outlet, Slot subject, Call call, Place place) {
        super(service);
        this.outlet = outlet;
        this.subject = subject;
        this.call = call;
        this.place = place;
    }

    /** One that an earlier leader had in flight. */
    static Task read(int service, ProviderBinding outlet, Slot subject, RecordReader record) {
        Call call = outlet.format().read(record);
        Task task = new Task(
                service,
                outlet,
                subject,
                call.inDoubt() ? call : call.withDoubt(true),
                new Place(record.number(), record.number()));
        task.retryLane = record.flag() ? Gate.Lane.SECOND : null;
        task.outageMillis = record.number();
        task.failingSince = record.flag() ? record.number() : NOT_FAILING;
        task.error = record.text();
        return task;
    }

    @Override
    protected void write(RecordWriter record) {
        outlet.format().write(call, record);
        record.number(place.dueMillis)
                .number(place.number)
                .flag(retryLane != null)
                .number(outageMillis)
                .flag(failingSince != NOT_FAILING);
        if (failingSince != NOT_FAILING) {
            record.number(failingSince);
        }
        record.text(error);
    }

    static Task load(
            int service, ProviderBinding outlet, Call.Operation operation, Slot subject, Place place, StoredTask row) {
        Call call;
        try {
            call = outlet.format().load(subject, row.getCall());
        } catch (UnreadableException | IllegalArgumentException _) {
            call = outlet.format().salvage(operation, row.getCall());
        }
        Task task = new Task(service, outlet, subject, call, place);
        task.outageMillis = row.getOutageMillis();
        task.failingSince = row.hasFailingSince() ? row.getFailingSince() : NOT_FAILING;
        task.unusableSince = row.getUnusableSince();
        task.throttles = row.getThrottles();

        task.error = row.getError();
        return task;
    }

    StoredTask toRow() {
        StoredTask.Builder row = StoredTask.newBuilder()
                .setCall(outlet.format().store(subject, call))
                .setOutageMillis(outageMillis)
                .setUnusableSince(unusableSince)
                .setThrottles(throttles)
                .setError(error);
        return (failingSince == NOT_FAILING ? row : row.setFailingSince(failingSince)).build();
    }

    /** A call in doubt may have been made in time, and an estimate of the provider's time shows nothing. */
    boolean hasExpired(ProviderTime time) {
        return call.deadline() != 0
                && !call.inDoubt()
                && time.isChecked(subject.key())
                && call.deadline() <= time.millis(subject.key());
    }

    /** Whether its service no longer wants it. A call in doubt must first have its key closed, and so is not withdrawn yet. */
    boolean isWithdrawn(ServiceStore store) {
        if (call.inDoubt() || !call.operation().equals(outlet.caller().forwardOperation()) || !store.isCurrent()) {
            return false;
        }
        try {
            Object state = store.slots().peek(store.slots().current(subject), store.number());
            return state != null && outlet.caller().hasWithdrawn(state);
        } catch (RuntimeException _) {
            // The rule that takes the verdict meets the same row, and reports it.
            return false;
        }
    }

    @Override
    public int[] hashes() {
        if (traits == null) {
            traits = outlet.provider().traitsOf(subject, call);
        }
        return traits;
    }

    /** About what it takes in memory, or in a request. */
    int bytes() {
        return OWN_BYTES + subject.bodyBytes();
    }
}
