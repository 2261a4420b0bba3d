package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.events.v1.Step;
import larkspur.spi.CallKey;

/**
 * A booking's key says which waits come between it and the order's confirmation. A recovery would otherwise confirm any booked order, and
 * the key is there even if the order's basket has been lost.
 */
public final class WaitKeys {
    private static final String WAITS = "-waits";
    private static final Pattern PLACES = Pattern.compile(WAITS + "([0-9]{1,9})-");

    private WaitKeys() {}

    public static CallKey ofBooking(CallKey key, ByteString basket) {
        int places = PackedBasket.waitsBefore(Step.DONE, basket);
        return places == 0 ? key : new CallKey(key.series() + WAITS + places, key.tries(), "");
    }

    /** A bit for the place of each such wait in the order's list. */
    public static int waitsAfterBooking(String key) {
        Matcher places = PLACES.matcher(key);
        return places.find() ? Integer.parseInt(places.group(1)) : 0;
    }
}
