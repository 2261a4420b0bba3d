package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.engine.v1.ParkedEvents;
import larkspur.spi.Rows;
import larkspur.spi.Table;
import larkspur.spi.WorkTable;
import larkspur.spi.v1.Envelope;

/** The events that a service has given up on, by subject. They stay until an operator's replay takes them. */
public final class ParkedMessages {
    private static final Table<ParkedEvents> PARKED = new Table<>('P', ParkedEvents.getDefaultInstance());

    public static final WorkTable<?> WORK = WorkTable.of("parked event", PARKED, (subject, _) -> subject);

    private ParkedMessages() {}

    static void add(Rows rows, Envelope event) {
        ByteString subject = event.getSubject();
        PARKED.put(
                rows,
                subject,
                PARKED.getOrEmpty(rows, subject).toBuilder().addEvents(event).build());
    }

    static List<Envelope> of(Rows rows, ByteString subject) {
        return PARKED.getOrEmpty(rows, subject).getEventsList();
    }

    static List<Envelope> take(Rows rows, ByteString subject) {
        List<Envelope> events = of(rows, subject);
        if (!events.isEmpty()) {
            PARKED.delete(rows, subject);
        }
        return events;
    }
}
