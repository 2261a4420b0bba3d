package larkspur.rules;

import java.util.Comparator;

/**
 * An idempotency key, named after its subject, its operation and a count of tries. A store that has gone back to an old copy then
 * makes the same keys again, so a provider recognizes a call from before the restore even if that is still on its way.
 *
 * @param given the key's text if it is known already, as for one that was stored. Otherwise "", and it is spelt when it is sent
 */
public record CallKey(int tries, String given) {
    private static final String TRY = "-try";
    private static final CallKey FIRST = new CallKey(1, "");

    /** The first key after so many have been used. */
    public static CallKey after(int tries) {
        return tries == 0 ? FIRST : new CallKey(tries + 1, "");
    }

    /** Its count is 0 unless it was spelt for this subject and operation. */
    public static CallKey parse(String text, String reference, Call.Operation operation) {
        String prefix = reference + '-' + operation.word() + TRY;
        String count = text.startsWith(prefix) ? text.substring(prefix.length()) : "";
        return new CallKey(count.matches("[0-9]{1,9}") ? Integer.parseInt(count) : 0, text);
    }

    /**
     * Orders the keys of one subject and operation by when they were made. Release 0.1.0 ended a key with a number that rose in its
     * store, and all such keys are older than those that count tries.
     */
    public static Comparator<String> byAge(String reference, Call.Operation operation) {
        return Comparator.<String>comparingInt(
                        text -> parse(text, reference, operation).tries())
                .thenComparingLong(CallKey::lastNumber);
    }

    private static long lastNumber(String text) {
        String number = text.substring(text.lastIndexOf('-') + 1);
        return number.matches("[0-9]{1,18}") ? Long.parseLong(number) : 0;
    }

    public static CallKey read(RecordReader record) {
        return new CallKey(record.count(), record.text());
    }

    /** The key as it is sent, for the subject that the provider knows by this reference. */
    public String text(String reference, Call.Operation operation) {
        return given.isEmpty() ? reference + '-' + operation.word() + TRY + tries : given;
    }

    public void write(RecordWriter record) {
        record.number(tries).text(given);
    }
}
