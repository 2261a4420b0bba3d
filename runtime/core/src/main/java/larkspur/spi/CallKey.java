package larkspur.spi;

import java.util.Comparator;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An idempotency key, named after its subject, its operation, a series and a count of tries. Each timeline has a series of its own, so
 * an order that has been recovered meets no key that was closed in the history which the restore lost.
 *
 * @param series empty on timeline 0, and otherwise words that each follow a hyphen
 * @param given the key's text if it is known already, as for one that was stored. Otherwise "", and it is spelt when it is sent
 */
public record CallKey(String series, int tries, String given) {
    private static final String TRY = "-try";
    private static final Pattern ENDING = Pattern.compile("((?:-[a-z0-9]+)*)" + TRY + "([0-9]{1,9})");
    private static final CallKey FIRST = new CallKey(1, "");

    public CallKey(int tries, String given) {
        this("", tries, given);
    }

    /** The first key after so many have been used. */
    public static CallKey after(int tries) {
        return tries == 0 ? FIRST : new CallKey(tries + 1, "");
    }

    /** The same on any timeline. */
    public static CallKey after(long timeline, int tries) {
        return timeline == 0 ? after(tries) : new CallKey("-t" + timeline, tries + 1, "");
    }

    /** The first key of a series that is kept apart from the operation's ordinary calls. The name has small letters and digits. */
    public static CallKey firstOf(long timeline, String name) {
        return new CallKey(after(timeline, 0).series + '-' + name, 1, "");
    }

    /** Its count is 0 unless it was spelt for this subject and operation. */
    public static CallKey parse(String text, String reference, Call.Operation operation) {
        String prefix = reference + '-' + operation.word();
        Matcher ending = ENDING.matcher(text.startsWith(prefix) ? text.substring(prefix.length()) : "");
        return ending.matches()
                ? new CallKey(ending.group(1), Integer.parseInt(ending.group(2)), text)
                : new CallKey(0, text);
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

    /** Of these keys' texts, those that no later try of the same call follows. */
    public static Set<String> lastTries(Stream<String> texts) {
        BinaryOperator<String> later =
                BinaryOperator.maxBy(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
        return Set.copyOf(texts.collect(Collectors.toMap(CallKey::withoutTries, text -> text, later))
                .values());
    }

    private static String withoutTries(String text) {
        int end = text.lastIndexOf(TRY);
        return end < 0 ? text : text.substring(0, end);
    }

    private static long lastNumber(String text) {
        String number = text.substring(text.lastIndexOf('-') + 1);
        return number.matches("[0-9]{1,18}") ? Long.parseLong(number) : 0;
    }

    public static CallKey read(RecordReader record) {
        return record.format() >= 4 && record.flag()
                ? FIRST
                : new CallKey(record.format() < 3 ? "" : record.text(), record.count(), record.text());
    }

    /** A key in doubt, as the one before this first key. If it is of an earlier timeline, the tries of this one begin after it. */
    public CallKey precededBy(String inDoubt, String reference, Call.Operation operation) {
        CallKey parsed = parse(inDoubt, reference, operation);
        return parsed.series.equals(series) ? parsed : new CallKey(series, 0, inDoubt);
    }

    public CallKey next() {
        return new CallKey(series, tries + 1, "");
    }

    /** The key as it is sent, for the subject that the provider knows by this reference. */
    public String text(String reference, Call.Operation operation) {
        return given.isEmpty() ? reference + '-' + operation.word() + series + TRY + tries : given;
    }

    public void write(RecordWriter record) {
        record.flag(isFirst());
        if (!isFirst()) {
            record.text(series).number(tries).text(given);
        }
    }

    /** Whether it is the key that nearly every call has. */
    public boolean isFirst() {
        return tries == 1 && series.isEmpty() && given.isEmpty();
    }
}
