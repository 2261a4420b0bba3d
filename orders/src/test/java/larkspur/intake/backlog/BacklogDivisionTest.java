package larkspur.intake.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import larkspur.events.OrderRef;
import larkspur.intake.orders.Tally;
import larkspur.intake.v1.Totals;
import larkspur.platform.ShardRange;
import larkspur.spi.Half;
import larkspur.spi.Table;
import larkspur.spi.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only shard of a cluster splits, with a backlog limit of four. */
class BacklogDivisionTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0, 2, 2", "0, 3, 0, 1, 3", "4, 0, 0, 4, 0", "0, 0, 5, 2, 2", "3, 0, 4, 3, 1"})
    void eachHalfGetsAnAllowanceThatCoversItsPendingOrdersHoweverManyAreFinishing(
            long parentsPending,
            long childsPending,
            long childsFinishing,
            long parentsAllowance,
            long childsAllowance) {
        Totals whole = Totals.newBuilder()
                .setAccepted(parentsPending + childsPending + childsFinishing)
                .setPending(parentsPending + childsPending)
                .setFinishing(childsFinishing)
                .build();
        Map<OrderRef, Tally> childs = new HashMap<>();
        for (int order = 1; order <= childsPending + childsFinishing; order++) {
            childs.put(OrderRef.of("ada", order), order <= childsPending ? Tally.PENDING : Tally.FINISHING);
        }

        assertThat(allowanceOfHalf(whole, childs, false)).isEqualTo(parentsAllowance);
        assertThat(allowanceOfHalf(whole, childs, true)).isEqualTo(childsAllowance);
    }

    @Test
    void anOrderThatIsReplayedInAFullShardGetsNeitherHalfMoreThanTheWholeAllowance() {
        Totals whole =
                Totals.newBuilder().setAccepted(5).setPending(4).setReplaying(1).build();
        Map<OrderRef, Tally> childs = new HashMap<>();
        for (int order = 1; order <= 5; order++) {
            childs.put(OrderRef.of("ada", order), order <= 4 ? Tally.PENDING : Tally.REPLAYING);
        }

        assertThat(allowanceOfHalf(whole, childs, false)).isZero();
        assertThat(allowanceOfHalf(whole, childs, true)).isEqualTo(4);
    }

    private static long allowanceOfHalf(Totals whole, Map<OrderRef, Tally> childs, boolean isChild) {
        ShardRange range = ShardRange.ofNew(1, 0);
        AtomicReference<Totals> totals = new AtomicReference<>(whole);
        Object tx = Proxy.newProxyInstance(
                Transaction.class.getClassLoader(),
                new Class<?>[] {Transaction.class},
                (_, method, args) -> switch (method.getName()) {
                    case "range" -> isChild ? range.upperHalf() : range.lowerHalf();
                    case "get" -> ((Table<?>) args[0]).name() == 't' ? totals.get() : null;
                    case "timeline" -> 0;
                    case "put" -> totals.getAndSet((Totals) args[2]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        new Backlogs(4).divide((Transaction) tx, new Half(range, isChild), childs);
        return (isChild ? range.upperHalf() : range.lowerHalf()).partOf(4)
                + totals.get().getNetBorrowed();
    }
}
