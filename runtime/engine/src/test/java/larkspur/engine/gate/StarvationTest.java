package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Op;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A batch of one operation's calls must not keep the other operations' calls from the provider. */
class StarvationTest {
    private static void addVoids(Model model, int each) {
        model.stations(Op.VOID).forEach(station -> IntStream.range(0, each).forEach(_ -> station.add(0.5)));
    }

    private static void assertOrdersDoNotWait(Model model) {
        model.takeLongestWaitMillis(model.stations());
        model.run(30);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.AUTHORIZE))).isLessThan(100);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.CAPTURE))).isLessThan(100);
    }

    @ParameterizedTest
    @CsvSource({"3, 10, 5", "3, 10, 0", "3, 3000, 5", "48, 3000, 100"})
    void aLimitOnOneOperationSlowsNoOther(int nodes, int ordersPerSecond, double limit) {
        Model model = Model.payment(nodes, 0);
        model.provider.ownLimits.put(Op.VOID, limit);
        addVoids(model, 1000);
        model.run(15);

        model.ordersPerSecond = ordersPerSecond;
        // Beside a throttled operation, traffic that begins all at once is let in gradually.
        assertThat(model.run(5).takeLongestWaitMillis(model.stations(Op.AUTHORIZE)))
                .isLessThan(ordersPerSecond < 100 ? 100 : 2000);
        long offeredBefore = model.provider.offeredOf.getOrDefault(Op.VOID, 0);
        long servedBefore = model.provider.servedOf.getOrDefault(Op.VOID, 0);
        assertOrdersDoNotWait(model);

        assertThat((model.provider.offeredOf.getOrDefault(Op.VOID, 0) - offeredBefore) / 30.0)
                .isLessThan(2 * limit + nodes);
        assertThat((model.provider.servedOf.getOrDefault(Op.VOID, 0) - servedBefore) / 30.0)
                .isGreaterThanOrEqualTo(0.7 * limit);
    }

    @Test
    void aTightLimitOnOneOperationDoesNotSlowAnotherThatHasALooseOne() {
        Model model = Model.payment(3, 300);
        model.provider.ownLimits.put(Op.VOID, 5.0);
        model.provider.ownLimits.put(Op.AUTHORIZE, 200.0);
        addVoids(model, 1000);
        model.run(30);
        long before = model.provider.servedOf.getOrDefault(Op.AUTHORIZE, 0);

        model.run(60);

        double rate = (model.provider.servedOf.getOrDefault(Op.AUTHORIZE, 0) - before) / 60.0;
        assertThat(rate).isGreaterThan(0.7 * 200);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 5})
    void operationsThatReturnFromAnOutageLeaveTheLimitedOneBehind(double limit) {
        Model model = Model.payment(3, 30).run(5);
        model.provider.faults = (_, _) -> Fault.REFUSE;
        model.provider.ownLimits.put(Op.VOID, limit);
        addVoids(model, 1000);
        model.run(30);

        model.provider.faults = ModelProvider.HEALTHY;
        model.run(30);

        assertOrdersDoNotWait(model);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 5})
    void operationsLeaveTheLimitedOneBehindOnceASharedLimitEnds(double limit) {
        Model model = Model.payment(3, 30);
        model.provider.capacity = 40;
        model.provider.ownLimits.put(Op.VOID, limit);
        addVoids(model, 1000);
        model.run(60);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.AUTHORIZE))).isGreaterThan(10_000);

        model.provider.capacity = Double.POSITIVE_INFINITY;
        model.run(30);

        assertOrdersDoNotWait(model);
    }

    @ParameterizedTest
    @CsvSource({"3, 40, 0.02", "3, 100, 0.003", "3, 1000, 0.02", "6, 100, 0.02", "12, 300, 0.003", "12, 1000, 0.02"})
    void aStray429DoesNotTieAnOperationToAnothersLimit(int nodes, int ordersPerSecond, double strays) {
        Model model = withStraysBesideLimitedVoids(nodes, ordersPerSecond, strays);

        assertThat(model.takeLongestWaitMillis(model.stations(Op.AUTHORIZE))).isLessThan(2000);
        assertThat(model.takeLongestWaitMillis(model.stations(Op.CAPTURE))).isLessThan(2000);
    }

    @Test
    @ExpectedToFail(value = "Over 50 nodes don't tell strays apart", withExceptions = KnownFailure.class)
    void aStray429DoesNotTieAnOperationToAnothersLimitInALargeFleet() {
        Model model = withStraysBesideLimitedVoids(60, 1000, 0.02);
        int waitMillis = model.takeLongestWaitMillis(model.stations(Op.AUTHORIZE));

        KnownFailure.of(() -> assertThat(waitMillis).isLessThan(2000));
    }

    private static Model withStraysBesideLimitedVoids(int nodes, int ordersPerSecond, double strays) {
        Model model = Model.payment(nodes, ordersPerSecond).run(5);
        model.provider.strays = strays;
        model.provider.ownLimits.put(Op.VOID, 5.0);
        addVoids(model, 1000);
        model.run(20).takeLongestWaitMillis(model.stations());
        return model.run(60);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 2000})
    void followUpsNeverTakeAllOfASharedLimit(int capacity) {
        Model model = Model.payment(3, capacity);
        model.provider.capacity = capacity;
        addVoids(model, 100 * capacity);

        model.run(60);

        assertThat(model.provider.collapses).isZero();
        for (Op op : List.of(Op.AUTHORIZE, Op.CAPTURE, Op.VOID)) {
            assertThat(model.provider.servedOf.getOrDefault(op, 0) / 60.0)
                    .as("%s", op)
                    .isGreaterThan(0.1 * capacity);
        }
    }

    @Test
    void followUpsThatHangLeaveConnectionsForOtherOperations() {
        long[] now = {0};
        Gate gate = new AdaptiveGate(() -> now[0], new SplittableRandom(1), () -> 1);
        for (String operation : List.of("refund", "void")) {
            for (int call = 0; call < AdaptiveGate.MAX_IN_FLIGHT; call++) {
                now[0] += 20_000;
                gate.circuit(operation).tryAcquire(Lane.URGENT);
            }
        }

        assertThat(gate.circuit("authorize").tryAcquire(Lane.FIRST)).isNotNull();
        assertThat(gate.circuit("capture").tryAcquire(Lane.URGENT)).isNotNull();
    }
}
