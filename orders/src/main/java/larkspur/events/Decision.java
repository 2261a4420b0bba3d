package larkspur.events;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.spi.CallKey;

/**
 * What somebody has decided about an order, and no call's verdict would show. It must outlast a restore, so a provider takes a note of
 * it: an undo of an unused key, with the decision as its reason.
 */
public enum Decision {
    CANCELLED,
    /** An operator has given up a capture or an undo that was refused. */
    DISMISSED,
    /** Money is to go back to the card. The note's key says which refund and how much. */
    REFUND,
    /** A parcel has been reported. The note's key spells it. */
    SHIPMENT,
    /** The order's address and metadata have been erased. From cluster version 5. */
    ERASED,
    /** One of the order's waits has been passed. The note's number is the wait's place in the order. From cluster version 6. */
    PASSED,
    /** A waiting order's hold is about to be renewed. The number is the order's count of replays. From cluster version 6. */
    RENEWAL,
    /** A waiting order is about to read stuck, so a recovery must park it. From cluster version 7. */
    STUCK;

    private static final String LATE = "-late";
    private static final Pattern LATE_PASSES = Pattern.compile(LATE + "([0-9]{1,10})-");
    private static final Pattern NUMBER = Pattern.compile("-(?:passed|renewal)([0-9]{1,9})-");

    private final String word = name().toLowerCase(Locale.ROOT);

    /** The decision that a reason names, if any. */
    public static Optional<Decision> of(String word) {
        return Stream.of(values()).filter(each -> each.word.equals(word)).findFirst();
    }

    static Optional<Decision> notedUnder(CallKey key) {
        return Stream.of(values())
                .filter(each -> key.series().contains(each.word))
                .findFirst();
    }

    /** The first key of a note. The number tells one order's notes apart, and the steps are those that a dismissal is about. */
    public CallKey noteKey(long timeline, long number, List<Step> steps, Reason reason) {
        return CallKey.firstOf(
                timeline,
                word
                        + number
                        + markOf(reason)
                        + steps.stream().map(step -> "-" + Steps.service(step)).collect(Collectors.joining()));
    }

    /** The key of a cancellation's note names the passes that it has overtaken, since those may have notes too. */
    public static CallKey namingLatePasses(CallKey note, int places) {
        return places == 0
                ? note
                : new CallKey(note.series() + LATE + Integer.toUnsignedString(places), note.tries(), "");
    }

    /** Whether the text of such a key names the wait in this place. */
    public static boolean namesLatePass(String noteKey, int place) {
        Matcher places = LATE_PASSES.matcher(noteKey);
        return places.find() && (Long.parseLong(places.group(1)) >>> place & 1) != 0;
    }

    /** Whether the text of a note's key names the step. */
    public static boolean names(String noteKey, Step step) {
        return noteKey.contains("-" + Steps.service(step) + "-");
    }

    /** Why an order was cancelled, by the text of its note's key. */
    public static Reason reasonIn(String noteKey) {
        return Stream.of(Reason.WAIT_TIMED_OUT, Reason.DUPLICATE, Reason.RESTORED)
                .filter(reason -> noteKey.contains(markOf(reason)))
                .findFirst()
                .orElse(Reason.NO_REASON);
    }

    private static String markOf(Reason reason) {
        return switch (reason) {
            case WAIT_TIMED_OUT -> "-timedout";
            case DUPLICATE -> "-duplicate";
            case RESTORED -> "-restored";
            default -> "";
        };
    }

    /** The number in the key of a pass's or a renewal's note, or 0 for any other. */
    public static int numberIn(String noteKey) {
        Matcher number = NUMBER.matcher(noteKey);
        return number.find() ? Integer.parseInt(number.group(1)) : 0;
    }

    /** As it is sent and stored. */
    public String word() {
        return word;
    }
}
