package larkspur.rules;

import larkspur.rules.v1.CallOrBuilder;

/**
 * Names a call after its subject, its operation and its count of tries. A store that has gone back to an old copy then makes the
 * same keys again, so a provider recognizes a call from before the restore even if that is still on its way.
 */
public final class CallKeys {
    private static final String TRY = "-try";

    private CallKeys() {}

    public static String of(String reference, String operation, int tries) {
        return reference + '-' + operation + TRY + tries;
    }

    /** The count in a key of this call's subject and operation, or 0 if the key was not made in this way. */
    public static int triesIn(String key, CallOrBuilder call) {
        return triesIn(key, call.getReference(), call.getOperation());
    }

    public static int triesIn(String key, String reference, String operation) {
        String prefix = reference + '-' + operation + TRY;
        String count = key.startsWith(prefix) ? key.substring(prefix.length()) : "";
        return count.matches("[0-9]{1,9}") ? Integer.parseInt(count) : 0;
    }
}
