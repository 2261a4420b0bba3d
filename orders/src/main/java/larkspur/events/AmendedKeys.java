package larkspur.events;

import larkspur.spi.CallKey;

/** The keys of an amended order's forward calls say so. A recovery can then tell that a restored adapter has lost the amendment's note. */
public final class AmendedKeys {
    private static final String AMENDED = "-amended";

    private AmendedKeys() {}

    public static CallKey of(CallKey key) {
        return new CallKey(key.series() + AMENDED, key.tries(), "");
    }

    public static boolean isAmended(String key) {
        return key.contains(AMENDED + "-");
    }
}
