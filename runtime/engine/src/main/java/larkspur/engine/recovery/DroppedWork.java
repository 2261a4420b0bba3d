package larkspur.engine.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.engine.calls.Dispatcher;
import larkspur.engine.messaging.Inbox;
import larkspur.engine.messaging.Outbox;
import larkspur.engine.transactions.ParkedMessages;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Bytes;
import larkspur.spi.Message;
import larkspur.spi.Recoverable;
import larkspur.spi.Rows;
import larkspur.spi.Table;

/**
 * Drops the calls and events that one Raft group has outstanding, a batch at a time, and keeps their subjects. Queues have no index by
 * subject, so this is the one way to be sure that no old work runs beside what recovery puts in its place.
 */
public final class DroppedWork {
    private static final Table<Empty> SUBJECTS = new Table<>('B', Empty.getDefaultInstance());
    private static final int AT_A_TIME = 256;

    /** One service of the group. */
    public record Part(ServiceStore store, Inbox inbox, Outbox outbox, Optional<Dispatcher> dispatcher) {}

    private final List<Part> parts;
    private final Rows rows;
    private final List<Sweep> sweeps = new ArrayList<>();
    private final boolean keepsAll;
    private boolean begun;

    /** @param keepsAll whether to keep every subject that a service has not finished with, though it has no work outstanding */
    DroppedWork(List<Part> parts, boolean keepsAll) {
        this.keepsAll = keepsAll;
        this.parts = parts;
        this.rows = parts.getFirst().store.rows();
    }

    /** Calls in flight end first, and events reach the group's own services, since either can leave more work behind. */
    boolean awaitsWorkInFlight() {
        if (begun) {
            return false;
        }
        boolean served;
        boolean packed;
        do {
            served = true;
            packed = false;
            for (Part part : parts) {
                served &= part.outbox.serveNeighbours();
            }
            for (Part part : parts) {
                packed |= part.outbox.pack(true);
            }
        } while (packed);
        return !served
                || parts.stream().flatMap(part -> part.dispatcher.stream()).anyMatch(Dispatcher::hasCallsInFlight);
    }

    boolean isDone() {
        return begun && sweeps.isEmpty();
    }

    /** @param timeline of the recovery, or 0 in an upgrade, before which no event can be on its way */
    void advance(int timeline) {
        if (!begun) {
            begun = true;
            for (Part part : parts) {
                part.store.service().recovery().ifPresent(service -> sweeps.add(new Sweep(part, service, timeline)));
            }
        }
        if (!sweeps.isEmpty() && !sweeps.getFirst().advance()) {
            sweeps.removeFirst();
        }
    }

    List<ByteString> subjectsFrom(ByteString from) {
        List<ByteString> subjects = new ArrayList<>();
        SUBJECTS.scan(rows, ByteString.EMPTY, from, (key, _) -> subjects.add(key) && subjects.size() < 4 * AT_A_TIME);
        return subjects;
    }

    /** The leader that recovers the shard has stored them. */
    void forgetSubjects() {
        SUBJECTS.deleteAll(rows, ByteString.EMPTY);
    }

    private void keep(ByteString subject) {
        SUBJECTS.put(rows, subject, Empty.getDefaultInstance());
    }

    /** During an upgrade new orders go on arriving, and their work lies beyond the bounds that it notes as it begins. */
    private final class Sweep {
        private final Part part;
        private final Recoverable service;
        private final long lastTask;
        private final long lastBatch;
        private long batch;
        private Optional<ByteString> nextFailed = Optional.of(ByteString.EMPTY);
        private final List<Table<?>> unread = new ArrayList<>();
        private ByteString nextSubject = ByteString.EMPTY;

        Sweep(Part part, Recoverable service, int timeline) {
            this.part = part;
            this.service = service;
            this.lastTask = part.store.header().lastTask();
            this.lastBatch = part.store.header().lastBatch();
            part.store.header().supersede(timeline);
            if (keepsAll) {
                unread.addAll(service.unfinishedSubjects());
                unread.add(ParkedMessages.WORK.table());
            }
        }

        private void keepSomeUnfinished() {
            List<ByteString> subjects = new ArrayList<>();
            unread.getFirst()
                    .encoded()
                    .scan(
                            part.store.rows(),
                            ByteString.EMPTY,
                            nextSubject,
                            (key, _) -> subjects.add(key) && subjects.size() < AT_A_TIME);
            subjects.forEach(DroppedWork.this::keep);
            if (subjects.isEmpty()) {
                unread.removeFirst();
            }
            nextSubject = subjects.isEmpty() ? ByteString.EMPTY : Bytes.next(subjects.getLast());
        }

        private void drop(Message event) {
            if (!event.subject().key().isEmpty()) {
                keep(event.subject().key());
                part.store.attempt(tx -> service.onDropped(tx, event));
            }
        }

        /** Returns false once nothing is left. */
        boolean advance() {
            batch = Math.max(batch, part.store.header().trimmed());
            if (batch < lastBatch) {
                // These stay in the outbox, since a service that recovery does not replace may subscribe to them.
                for (int events = 0; batch < lastBatch && events < AT_A_TIME; ) {
                    List<Message> undelivered = part.outbox.read(++batch);
                    undelivered.forEach(this::drop);
                    events += undelivered.size();
                }
                return true;
            }
            if (!unread.isEmpty()) {
                keepSomeUnfinished();
                return true;
            }
            if (nextFailed.isPresent()) {
                nextFailed = part.inbox.dropFailed(nextFailed.get(), this::drop);
                return true;
            }
            return part.dispatcher.isPresent()
                    && part.dispatcher.get().dropWaiting(lastTask, AT_A_TIME, (subject, call) -> {
                        keep(subject.key());
                        part.store.attempt(tx -> service.onDropped(tx, subject, call));
                    });
        }
    }
}
