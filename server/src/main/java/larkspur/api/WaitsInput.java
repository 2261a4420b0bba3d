package larkspur.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import larkspur.api.JsonInput.Shape;
import larkspur.events.Gates;
import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.waits.PaymentWaits;
import larkspur.platform.Durations;

/** Checks the waits of a new order. */
final class WaitsInput {
    private static final int MOST_WAITS = 8;
    private static final Duration SHORTEST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofDays(366);
    private static final Shape WAIT = Shape.requiring("name", "before", "timeout", "then");
    private static final Shape SHORTAGE = Shape.requiring("timeout");
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,31}");

    /** The steps open waits of these names themselves. */
    private static final Set<String> RESERVED = Set.of(PaymentWaits.NAME, Gates.SHORTAGE);

    private WaitsInput() {}

    static List<WaitTerms> read(JsonInput in) {
        List<WaitTerms> waits = new ArrayList<>();
        Set<String> names = new HashSet<>();
        in.arrayOrEmpty(MOST_WAITS, () -> {
            WaitTerms.Builder terms = WaitTerms.newBuilder();
            in.object(WAIT, field -> {
                switch (field) {
                    case "name" -> terms.setName(name(in, names));
                    case "before" -> terms.setBefore(step(in));
                    case "timeout" -> terms.setTimeoutMillis(timeout(in).toMillis());
                    case "then" -> terms.setPassesAtTimeout(passes(in));
                    default -> throw new IllegalStateException(field);
                }
            });
            waits.add(terms.build());
        });
        return waits;
    }

    /** Reads {@code on_shortage}, which is one more wait. */
    static WaitTerms readShortage(JsonInput in) {
        WaitTerms.Builder terms = WaitTerms.newBuilder().setName(Gates.SHORTAGE).setBefore(Step.SHIPPING);
        in.object(SHORTAGE, _ -> terms.setTimeoutMillis(timeout(in).toMillis()));
        return terms.build();
    }

    /** Names are compared as they are here, wherever they are typed. */
    static String normalized(String word) {
        return word.strip().toLowerCase(Locale.ROOT);
    }

    private static String name(JsonInput in, Set<String> taken) {
        String name = normalized(in.text());
        if (!NAME.matcher(name).matches()) {
            throw in.invalid(
                    "must have 1 to 32 letters, digits, hyphens or underscores, and begin with a letter or a digit");
        }
        if (RESERVED.contains(name)) {
            throw in.invalid("is reserved for the wait that a step opens by itself; choose another name");
        }
        if (!taken.add(name)) {
            throw in.invalid("is the name of an earlier wait");
        }
        return name;
    }

    private static Step step(JsonInput in) {
        return switch (normalized(in.text())) {
            case "payment" -> Step.PAYMENT;
            case "stock" -> Step.STOCK;
            case "shipping" -> Step.SHIPPING;
            case "confirm" -> Step.DONE;
            default -> throw in.invalid("must be payment, stock, shipping or confirm");
        };
    }

    private static boolean passes(JsonInput in) {
        return switch (normalized(in.text())) {
            case "pass" -> true;
            case "cancel" -> false;
            default -> throw in.invalid("must be pass or cancel");
        };
    }

    /** A bare number, or a capital M, could mean several things. */
    static Duration timeout(JsonInput in) {
        String text = in.text();
        Duration timeout;
        try {
            timeout = Durations.parse(text);
        } catch (IllegalArgumentException _) {
            throw in.invalid("must be a duration, like 90s, 30m, 24h or 30d");
        }
        if (Durations.lacksClearUnit(text)) {
            throw in.invalid("needs a clear unit, as in 90s, 30min, 24h or 30d");
        }
        if (timeout.compareTo(SHORTEST) < 0 || timeout.compareTo(LONGEST) > 0) {
            throw in.invalid("must be from 1s to " + LONGEST.toDays() + "d");
        }
        return timeout;
    }
}
