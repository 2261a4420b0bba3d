package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LikenessTest {
    private static final int CARD = -1;
    private static final int ITEM = -2;
    private static final int OTHER_ITEM = -3;

    private final Likeness likeness = new Likeness(100);

    @Test
    void aCardThatAllOrdersShareDoesNotMakeThemAlikeDespiteAStrayFailure() {
        fill(customer -> customer == 9 ? of(customer, CARD) : of(customer, CARD, ITEM));
        assertThat(likeness.includes(of(99, CARD, ITEM, OTHER_ITEM))).isTrue();
        assertThat(likeness.includes(of(99, CARD, OTHER_ITEM))).isFalse();
        assertThat(likeness.explains(0.9, 0)).isTrue();
        assertThat(likeness.explains(1, 0)).isFalse();
    }

    @Test
    void twoTroublesAreFoundAtOnceAndForgottenInTime() {
        fill(customer -> of(customer, customer % 2 == 0 ? CARD : ITEM));
        assertThat(likeness.includes(of(99, CARD))).isTrue();
        assertThat(likeness.includes(of(99, ITEM))).isTrue();
        assertThat(likeness.explains(1, 99)).isTrue();
        assertThat(likeness.explains(1, 100)).isFalse();
    }

    @Test
    void callsWithNothingInCommonAreLikeNone() {
        fill(LikenessTest::of);
        assertThat(likeness.includes(of(1))).isFalse();
        assertThat(likeness.explains(0.1, 0)).isFalse();
    }

    private void fill(IntFunction<Traits> traitsOf) {
        for (int customer = 0; customer < Likeness.MOST_CALLS; customer++) {
            likeness.add(traitsOf.apply(customer), 0);
        }
    }

    private static Traits of(int... hashes) {
        return () -> hashes;
    }
}
