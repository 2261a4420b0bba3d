package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.spi.Bytes;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;

/**
 * What an order's first call and its notes tell a provider of its acceptance, so that a lost order gets it back. That is the digest
 * of the client's key. The order's id tells its time, unless a clock has been set back, since ids never fall. The time then follows the
 * digest in events and requests, and is spelt in the call's key, which every adapter gives back. While the feed is on, the order's
 * {@link Spread} comes last, and is sent as the call's memo.
 */
public final class Acceptance {
    private static final int DIGEST_BYTES = 14;
    private static final String AT = "-at";
    private static final Pattern TIME = Pattern.compile(AT + "([0-9]{1,18})-try");

    private Acceptance() {}

    public static ByteString withTime(ByteString digest, long acceptedAt) {
        return digest.size() == DIGEST_BYTES ? digest.concat(Bytes.of(acceptedAt)) : digest;
    }

    public static ByteString digestIn(ByteString acceptance) {
        return acceptance.size() > DIGEST_BYTES ? acceptance.substring(0, DIGEST_BYTES) : acceptance;
    }

    public static ByteString withSpread(ByteString acceptance, Spread spread) {
        return acceptance.size() >= DIGEST_BYTES ? acceptance.concat(spread.bytes()) : acceptance;
    }

    /** Empty if it has no spread. */
    public static ByteString memoIn(ByteString acceptance) {
        return acceptance.size() <= DIGEST_BYTES
                ? ByteString.EMPTY
                : acceptance.substring(DIGEST_BYTES + (hasTime(acceptance) ? Long.BYTES : 0));
    }

    /** The key of a call that tells of this acceptance. */
    public static CallKey spellIn(CallKey key, ByteString acceptance) {
        if (!hasTime(acceptance)) {
            return key;
        }
        long acceptedAt =
                acceptance.substring(DIGEST_BYTES).asReadOnlyByteBuffer().getLong();
        return new CallKey(key.series() + AT + acceptedAt, key.tries(), "");
    }

    public static OptionalLong timeIn(List<Verdict> calls) {
        return calls.stream()
                .map(call -> TIME.matcher(call.getKey()))
                .filter(Matcher::find)
                .mapToLong(time -> Long.parseLong(time.group(1)))
                .findFirst();
    }

    private static boolean hasTime(ByteString acceptance) {
        return acceptance.size() >= DIGEST_BYTES + Long.BYTES;
    }
}
