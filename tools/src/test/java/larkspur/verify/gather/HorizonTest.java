package larkspur.verify.gather;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;

/** {@code --accepted-from} may hide only the old orders at the end of a list. */
class HorizonTest {
    private final Horizon horizon = new Horizon(Instant.EPOCH.plusNanos(10_000));

    @Test
    void aListEndsWhereItsOldOrdersBegin() {
        Exchange shown = horizon.apply(page(11, 10, 9, 8));

        assertThat(shown.getOrdersList())
                .extracting(SeenOrder::getAcceptedMicros)
                .containsExactly(11L, 10L);
        assertThat(shown.getNextCursor()).isEmpty();
    }

    @Test
    void anOldOrderThatStandsBeforeANewerOneIsStillJudged() {
        assertThat(horizon.apply(page(9, 11))).isEqualTo(page(9, 11));
    }

    @Test
    void withoutTheOptionNothingIsLeftOut() {
        assertThat(new Horizon(null).apply(page(11, 0))).isEqualTo(page(11, 0));
    }

    @Test
    void pagesAreSmallerWhereOldOrdersWouldFillThem() {
        assertThat(horizon.pageSize()).isLessThan(new Horizon(null).pageSize());
    }

    private static Exchange page(long... acceptedMicros) {
        Exchange.Builder page = Exchange.newBuilder().setNextCursor("more");
        page.getListBuilder();
        for (long micros : acceptedMicros) {
            page.addOrdersBuilder().setAcceptedMicros(micros);
        }
        return page.build();
    }
}
