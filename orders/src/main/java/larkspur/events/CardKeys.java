package larkspur.events;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;

/**
 * The key that first tries a card in place of another names that card. No look-up has a token, so this is how a recovery tells whether
 * the card in an old copy has been replaced. The name is a short hash, and goes only to the provider that gets the token itself.
 */
public final class CardKeys {
    private static final String CARD = "-card";
    private static final Pattern NAME = Pattern.compile(CARD + "([0-9]+)");

    private CardKeys() {}

    /** For a key that has not been used. */
    public static CallKey naming(CallKey authorization, String token) {
        String rest = NAME.matcher(authorization.series()).replaceFirst("");
        return new CallKey(CARD + nameOf(token) + rest, authorization.tries(), "");
    }

    public static String nameOf(String token) {
        return Integer.toUnsignedString(token.hashCode());
    }

    /** The name of the last card that has replaced another, or "" if none has. */
    public static String latestIn(List<Verdict> calls) {
        return calls.reversed().stream()
                .filter(call -> call.getOperation().equals(Operation.AUTHORIZE.word()))
                .map(call -> NAME.matcher(call.getKey()))
                .filter(Matcher::find)
                .map(name -> name.group(1))
                .findFirst()
                .orElse("");
    }
}
