package larkspur.storage;

import java.util.function.Consumer;
import java.util.stream.Stream;

/** What a checkpoint writes: deleted ranges, and then rows in order. */
public interface SortedEffects {
    /** The reader is at one effect during each call, and is only lent. */
    void forEach(Consumer<EffectReader> action);

    static SortedEffects of(Stream<Effect> effects) {
        EffectBuffer encoder = new EffectBuffer();
        return action -> effects.forEachOrdered(effect -> action.accept(encoder.only(effect)));
    }
}
