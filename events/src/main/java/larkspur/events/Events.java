package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.Nothing;
import larkspur.rules.Notice;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Envelope;

/** Puts events into envelopes and takes them out. */
public final class Events {
    public static final Nothing NOTHING = Nothing.getDefaultInstance();

    private Events() {}

    public static Notice notice(
            Event.Builder event, ByteString subject, int replay, String traceparent, boolean reconcile) {
        return new Notice(event.getKindCase().getNumber(), subject, replay, traceparent, reconcile, event.build());
    }

    public static Event open(Notice notice) {
        Event event = notice.payload(Event.parser());
        if (notice.type() != event.getKindCase().getNumber()) {
            throw new UnreadableException("an envelope of type " + notice.type() + " holds " + event.getKindCase());
        }
        return event;
    }

    /** Reads only the envelope, so it works on poison. */
    public static boolean is(Envelope envelope, KindCase kind) {
        return envelope.getType() == kind.getNumber();
    }

    public static Set<Integer> types(Collection<KindCase> kinds) {
        return kinds.stream().map(KindCase::getNumber).collect(Collectors.toUnmodifiableSet());
    }
}
