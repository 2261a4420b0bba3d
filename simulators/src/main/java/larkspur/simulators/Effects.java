package larkspur.simulators;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import larkspur.simulators.v1.Effect;
import larkspur.simulators.v1.KeyRecord;

/**
 * What the operations do to money and goods. Nothing here looks at the order: a provider that noticed a second charge for
 * one would hide the pipeline's mistakes.
 */
final class Effects {
    private static final String DECLINED_TOKENS = "tok_decline";
    private static final String UNDELIVERABLE_POSTAL_CODE = "00000";

    private final Books books;
    private final Keys keys;
    private final Conditions conditions;
    private final RandomGenerator random;

    Effects(Books books, Keys keys, Conditions conditions, RandomGenerator random) {
        this.books = books;
        this.keys = keys;
        this.conditions = conditions;
        this.random = random;
    }

    /** Takes a valid call, whose line must be the next in the ledger. */
    Outcome execute(Call call, Instant now) {
        return switch (call.operation()) {
            case AUTHORIZE -> authorize(call, now);
            case CAPTURE -> capture(requireNonNull(call.contents().of()), now);
            case VOID -> undo(call, Operation.AUTHORIZE, Result.VOIDED, now);
            case RESERVE -> reserve(call);
            case RELEASE -> undo(call, Operation.RESERVE, Result.RELEASED, now);
            case BOOK -> book(call);
            case UNBOOK -> undo(call, Operation.BOOK, Result.UNBOOKED, now);
            case LOOKUP -> {
                String close = call.contents().close();
                if (close != null) {
                    keys.put(close, keys.get(close).toBuilder().setBlocked(true));
                }
                yield Outcome.of(Result.LOOKED_UP);
            }
        };
    }

    private Outcome authorize(Call call, Instant now) {
        if (requireNonNull(call.contents().paymentToken()).startsWith(DECLINED_TOKENS)) {
            return Outcome.of(Result.DECLINED);
        }
        Instant expiresAt = now.plus(Micros.seconds(conditions.settings.holdLifetimeS()));
        keep(call, Effect.newBuilder().setExpiresMicros(Micros.of(expiresAt)));
        return new Outcome(Result.AUTHORIZED, expiresAt, null, null, false);
    }

    /** A hold that is already captured is captured again. */
    private Outcome capture(String of, Instant now) {
        KeyRecord target = keys.get(of);
        for (int i = target.getEffectsCount() - 1; i >= 0; i--) {
            Effect hold = target.getEffects(i);
            if (isLive(hold, Operation.AUTHORIZE, now)) {
                keys.put(of, target.toBuilder().setEffects(i, hold.toBuilder().setCaptured(true)));
                return Outcome.of(Result.CAPTURED);
            }
        }
        return Outcome.of(Result.NO_HOLD);
    }

    private Outcome reserve(Call call) {
        Map<String, Long> wanted = new TreeMap<>();
        requireNonNull(call.contents().lines())
                .forEach(line -> wanted.merge(line.sku(), (long) line.quantity(), Long::sum));
        for (Map.Entry<String, Long> units : wanted.entrySet()) {
            Long free = books.freeUnits(units.getKey());
            if (free != null && free < units.getValue()) {
                return Outcome.of(Result.OUT_OF_STOCK);
            }
        }
        wanted.forEach((sku, units) -> books.addFreeUnits(sku, -units));
        keep(call, Effect.newBuilder().putAllUnits(wanted));
        return Outcome.of(Result.RESERVED);
    }

    private Outcome book(Call call) {
        if (UNDELIVERABLE_POSTAL_CODE.equals(
                requireNonNull(call.contents().shipTo()).get("postal_code"))) {
            return Outcome.of(Result.UNDELIVERABLE);
        }
        keep(call, Effect.newBuilder());
        // The line's number makes it unique here even if a restart repeats the seed; the rest, among several
        // warehouses.
        String tracking = "LK" + HexFormat.of().withUpperCase().toHexDigits(random.nextInt()) + books.nextSeq();
        return new Outcome(Result.BOOKED, null, tracking, null, false);
    }

    private Outcome undo(Call call, Operation made, Result success, Instant now) {
        String of = requireNonNull(call.contents().of());
        KeyRecord target = keys.get(of);
        KeyRecord.Builder left = target.toBuilder().clearEffects().setBlocked(true);
        List<Long> undone = new ArrayList<>();
        for (Effect effect : target.getEffectsList()) {
            if (isLive(effect, made, now) && !effect.getCaptured()) {
                undone.add(effect.getSeq());
                effect.getUnitsMap().forEach(books::addFreeUnits);
            } else {
                left.addEffects(effect);
            }
        }
        if (undone.isEmpty() && target.getEffectsList().stream().anyMatch(Effect::getCaptured)) {
            return Outcome.of(Result.ALREADY_CAPTURED);
        }
        keys.put(of, left);
        return undone.isEmpty() ? Outcome.of(Result.NOTHING) : new Outcome(success, null, null, undone, false);
    }

    private void keep(Call call, Effect.Builder effect) {
        String key = requireNonNull(call.key());
        keys.put(
                key,
                keys.get(key).toBuilder()
                        .addEffects(effect.setSeq(books.nextSeq())
                                .setOperation(call.operation().toString())));
    }

    private static boolean isLive(Effect effect, Operation made, Instant now) {
        return effect.getOperation().equals(made.toString())
                && (made != Operation.AUTHORIZE || Micros.of(now) < effect.getExpiresMicros());
    }
}
