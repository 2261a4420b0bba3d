package larkspur.events;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.Nothing;
import larkspur.rules.Bytes;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Envelope;

/** Puts events into envelopes and takes them out. */
public final class Events {
    public static final Nothing NOTHING = Nothing.getDefaultInstance();

    private Events() {}

    public static Envelope.Builder envelope(Event.Builder event) {
        return Envelope.newBuilder()
                .setType(event.getKindCase().getNumber())
                .setPayload(event.build().toByteString());
    }

    public static Event open(Envelope envelope) {
        Event event = Bytes.decode(Event.parser(), envelope.getPayload());
        if (!is(envelope, event.getKindCase())) {
            throw new UnreadableException(
                    "an envelope of type " + envelope.getType() + " holds " + event.getKindCase());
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
