package larkspur.simulators;

import static java.util.Objects.requireNonNull;

import java.util.List;
import larkspur.simulators.v1.Challenge;
import larkspur.simulators.v1.Effect;
import larkspur.simulators.v1.KeyRecord;

/** The holds that need their shoppers, as with 3-D Secure. One stands from its authorization on, and can be captured once it is passed. */
record Challenges(Books books, Keys keys) {
    private static final String TOKENS = "tok_challenge";

    static boolean isNeededBy(String token) {
        return token.startsWith(TOKENS);
    }

    /** A token can stand for a shopper who passes or fails at once. The authorization's line must be the next in the ledger. */
    void open(Effect.Builder hold, String token, String reference) {
        books.fileNextLine(nameOf(reference));
        hold.setReference(reference)
                .setChallenge(
                        token.startsWith(TOKENS + "_pass")
                                ? Challenge.PASSED
                                : token.startsWith(TOKENS + "_fail") ? Challenge.FAILED : Challenge.OPEN);
    }

    /** What has become of the authorization under this key. It changes nothing. */
    Outcome resume(String of) {
        List<Effect> holds = keys.get(of).getEffectsList();
        if (holds.isEmpty()) {
            return Outcome.of(Result.DECLINED);
        }
        Effect hold = holds.getLast();
        return switch (hold.getChallenge()) {
            case PASSED ->
                Outcome.of(Result.AUTHORIZED, Micros.toInstant(hold.getExpiresMicros()), hold.getReference(), null);
            case OPEN -> Outcome.of(Result.ACTION_REQUIRED, null, hold.getReference(), null);
            case FAILED, UNRECOGNIZED ->
                Outcome.of(Result.DECLINED, null, hold.getReference(), "authentication_failed");
        };
    }

    /** The shopper's answer. Returns false unless this payment has an open challenge. */
    boolean answer(String reference, boolean passed) {
        for (LedgerLine line : books.linesOf(nameOf(reference))) {
            String key = requireNonNull(line.key());
            KeyRecord.Builder record = keys.get(key).toBuilder();
            for (Effect.Builder hold : record.getEffectsBuilderList()) {
                if (hold.getChallenge() == Challenge.OPEN) {
                    hold.setChallenge(passed ? Challenge.PASSED : Challenge.FAILED);
                    keys.put(key, record);
                    return true;
                }
            }
        }
        return false;
    }

    private static String nameOf(String reference) {
        return "challenge\0" + reference;
    }
}
