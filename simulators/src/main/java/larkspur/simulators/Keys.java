package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import larkspur.simulators.v1.KeyRecord;
import larkspur.simulators.v1.SavedAnswer;
import org.jspecify.annotations.Nullable;

/** Idempotency keys: which are running, which are blocked, and what each repeats until it is forgotten. */
final class Keys {
    private static final List<Result> RESULTS = List.of(Result.values());

    /** Keeps the key's record at hand, so that a call reads the store once. */
    private static final class Running {
        final long fingerprint;
        KeyRecord record;

        Running(long fingerprint, KeyRecord record) {
            this.fingerprint = fingerprint;
            this.record = record;
        }
    }

    private final Books books;
    private final Conditions conditions;
    private final Map<String, Running> running = new HashMap<>();
    private final MessageDigest sha256;

    Keys(Books books, Conditions conditions) {
        this.books = books;
        this.conditions = conditions;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** The outcome that the key alone decides. If there is none, the call has the key until {@link #end}. */
    @Nullable
    Outcome begin(String key, Call call) {
        KeyRecord record = get(key);
        if (record.getBlocked()) {
            return Outcome.of(Result.BLOCKED);
        }
        long fingerprint = fingerprint(call);
        Running other = running.get(key);
        if (other != null) {
            return Outcome.of(other.fingerprint == fingerprint ? Result.IN_PROGRESS : Result.KEY_REUSED);
        }
        if (record.hasSaved() && record.getSaved().getReceivedMicros() > Micros.of(forgetOld(call.receivedAt()))) {
            return record.getSaved().getFingerprint() == fingerprint
                    ? replay(record.getSaved())
                    : Outcome.of(Result.KEY_REUSED);
        }
        running.put(key, new Running(fingerprint, record));
        return null;
    }

    /** Sets what the running call's key will repeat. */
    void save(String key, Outcome outcome, Instant receivedAt) {
        Running call = Objects.requireNonNull(running.get(key));
        SavedAnswer.Builder saved = SavedAnswer.newBuilder()
                .setFingerprint(call.fingerprint)
                .setReceivedMicros(Micros.of(receivedAt))
                .setResult(outcome.result().toString());
        if (outcome.expiresAt() != null) {
            saved.setExpiresMicros(Micros.of(outcome.expiresAt()));
        }
        if (outcome.trackingNumber() != null) {
            saved.setTrackingNumber(outcome.trackingNumber());
        }
        put(key, call.record.toBuilder().setSaved(saved));
    }

    void end(String key) {
        running.remove(key);
    }

    /** Forgets, for good, the keys that have outlived the present setting. Returns the newest time that is forgotten. */
    Instant forgetOld(Instant now) {
        return books.forgetKeysUpTo(now.minus(Micros.seconds(conditions.settings.keyLifetimeS())));
    }

    KeyRecord get(String key) {
        Running call = running.get(key);
        return call == null ? books.key(key) : call.record;
    }

    void put(String key, KeyRecord.Builder changed) {
        KeyRecord record = changed.build();
        Running call = running.get(key);
        if (call != null) {
            call.record = record;
        }
        books.putKey(key, record);
    }

    private long fingerprint(Call call) {
        sha256.update(call.operation().toString().getBytes(UTF_8));
        return ByteBuffer.wrap(sha256.digest(Json.bytes(call.contents()))).getLong();
    }

    private static Outcome replay(SavedAnswer saved) {
        return new Outcome(
                Fields.named(saved.getResult(), RESULTS).orElseThrow(),
                saved.hasExpiresMicros() ? Micros.toInstant(saved.getExpiresMicros()) : null,
                saved.hasTrackingNumber() ? saved.getTrackingNumber() : null,
                null,
                true);
    }
}
