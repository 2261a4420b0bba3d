package larkspur.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import larkspur.platform.Seal;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;

/**
 * The key that first tries a card in place of another names that card. No look-up has a token, so this is how a recovery tells whether
 * the card in an old copy has been replaced. The name is a short hash, and goes only to the provider that gets the token itself.
 */
public final class CardKeys {
    private static final String CARD = "-card";
    private static final Pattern NAME = Pattern.compile(CARD + "([0-9]+)");
    private static final String GIVEN = "-given";
    private static final Pattern TIME = Pattern.compile(GIVEN + "([0-9]{1,18})");
    private static final Pattern TIMELINE = Pattern.compile("-t([0-9]{1,18})-");
    private static final Pattern TRIES = Pattern.compile("-try([0-9]{1,18})$");

    /** A look-up lists the calls without a verdict apart, so only the keys tell which came first. */
    private static final Comparator<String> BY_AGE = Comparator.<String>comparingLong(
                    key -> Long.parseLong(groupIn(TIMELINE, key, "0")))
            .thenComparingLong(key -> Long.parseLong(groupIn(TRIES, key, "0")));

    private CardKeys() {}

    /** For a key that has not been used. */
    public static CallKey naming(CallKey authorization, String token) {
        String rest = NAME.matcher(authorization.series()).replaceFirst("");
        return new CallKey(CARD + nameOf(token) + rest, authorization.tries(), "");
    }

    /** The same key, with the time at which a shopper gave its card. Any wait that its failure opens begins later than that. */
    public static CallKey givenAt(CallKey authorization, long millis) {
        String rest = TIME.matcher(authorization.series()).replaceFirst("");
        return new CallKey(GIVEN + millis + rest, authorization.tries(), "");
    }

    /** That time, or 0 if the key has none. */
    public static long timeIn(Verdict authorization) {
        return Long.parseLong(groupIn(TIME, authorization.getKey(), "0"));
    }

    public static String nameOf(String token) {
        return Integer.toUnsignedString(hashOf(token));
    }

    /** {@link String#hashCode} would give one value to tokens that differ in two letters, as a provider's serial numbers can. */
    public static int hashOf(String token) {
        return ByteBuffer.wrap(Seal.sha256(token.getBytes(UTF_8))).getInt();
    }

    public static boolean names(CallKey authorization, String token) {
        return nameIn(authorization).equals(nameOf(token));
    }

    /** Empty if the key names no card. */
    public static String nameIn(CallKey authorization) {
        return groupIn(NAME, authorization.series(), "");
    }

    /** The names of the cards that have each replaced another, oldest first. */
    public static List<String> namesIn(List<Verdict> calls) {
        return keysWithNames(calls)
                .sorted(BY_AGE.reversed())
                .map(key -> groupIn(NAME, key, ""))
                .distinct()
                .toList()
                .reversed();
    }

    /** Whether another card was sent after this authorization, even if it got no verdict. */
    public static boolean wasFollowed(Verdict authorization, List<Verdict> calls) {
        return keysWithNames(calls).anyMatch(key -> BY_AGE.compare(key, authorization.getKey()) > 0);
    }

    private static Stream<String> keysWithNames(List<Verdict> calls) {
        return calls.stream()
                .filter(call -> call.getOperation().equals(Operation.AUTHORIZE.word()))
                .map(Verdict::getKey)
                .filter(NAME.asPredicate());
    }

    private static String groupIn(Pattern part, String key, String otherwise) {
        Matcher found = part.matcher(key);
        return found.find() ? found.group(1) : otherwise;
    }
}
