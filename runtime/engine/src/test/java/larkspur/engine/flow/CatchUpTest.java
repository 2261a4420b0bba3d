package larkspur.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest {
    @ParameterizedTest
    @CsvSource({"2000, 4000", "2000, 8000", "0, 3000", "8000, 20000"})
    void aBacklogGetsWhatTheNodeCanSpareAndNoMore(int arrivals, int capacity) {
        Node node = new Node(arrivals, capacity);
        node.run(15);

        assertThat(node.run(60)).as("calls a second").isGreaterThan(0.75 * capacity);
        assertThat(node.worstLatenessMillis).isLessThan(50);
    }

    @Test
    void aBacklogThatNewCallsOvertakeShrinksAsFastAsItGrewWithinSeconds() {
        Node node = new Node(2000, 6000);
        node.overtaking = true;
        node.run(3);

        assertThat(node.run(5)).isGreaterThan(2000);
        assertThat(node.worstLatenessMillis).isLessThan(50);
    }

    @Test
    void aNodeThatIsSuddenlyFullSlowsItsBacklogAtOnce() {
        Node node = new Node(0, 10_000);
        node.run(30);
        node.otherLoad = 1;

        assertThat(node.run(1)).isLessThan(1500);
    }

    @Test
    void aBacklogDoesNotOverloadASmallNodeThatCanJustCarryItsSale() {
        Node node = new Node(2000, 2400);
        node.overtaking = true;

        assertThat(node.run(60)).as("old calls a second").isBetween(100.0, 400.0);
        assertThat(node.busyShare).isLessThan(0.95);
    }

    @Test
    void aLoopThatNeverSleepsGivesALateBacklogOnlyItsFloor() {
        Node node = new Node(2000, 4400);
        node.overtaking = true;
        node.run(30);
        node.isAlwaysAwake = true;
        node.run(3);

        assertThat(node.run(1)).isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStrainedNodeKeepsItsBacklogToItsFloorUntilThatEnds(boolean afterOutage) {
        Node node = new Node(2000, 8000);
        node.overtaking = true;
        if (!afterOutage) {
            node.catchUp.caughtUp();
        }
        node.run(30);

        node.catchUp.strained(true);
        assertThat(node.run(20)).isBetween(90.0, 110.0);

        node.catchUp.strained(false);
        assertThat(node.run(5)).isGreaterThan(2000);
    }

    @Test
    void aBacklogKeepsToThePaceThatAcceptsBear() {
        Node node = new Node(2000, 6000);
        node.overtaking = true;
        node.run(10);

        int slowSeconds = 0;
        double drained = 0;
        for (int second = 0; second < 120; second++) {
            boolean slow = node.busyShare > 0.58;
            slowSeconds += slow ? 1 : 0;
            node.catchUp.acceptsAreSlow(slow);
            drained += node.run(1);
        }

        assertThat(slowSeconds).isLessThan(30);
        assertThat(drained / 120).as("where 1,480 would fit").isGreaterThan(1000);
    }

    @Test
    void acceptsThatStaySlowLeaveABacklogAThirdOfItsGrowth() {
        Node node = new Node(2100, 8000);
        node.overtaking = true;
        node.run(10);
        node.catchUp.acceptsAreSlow(true);
        node.run(10);
        assertThat(node.run(30)).isBetween(680.0, 720.0);

        node.catchUp.acceptsAreSlow(false);
        node.run(20);
        assertThat(node.run(5)).isGreaterThan(2800);
    }

    @Test
    void ordersThatAreTurnedAwayMakeNoRoomForTheBacklog() {
        Node node = new Node(400, 1500);
        node.overtaking = true;
        node.run(10);
        node.catchUp.strained(true);

        assertThat(node.run(20)).isBetween(90.0, 110.0);
    }

    @Test
    void aStrainedNodeDoesNotReleaseTheQueueOfAHiccupAtOnce() {
        CatchUp catchUp = afterASecondsHiccup();
        catchUp.strained(true);
        catchUp.polled(1_000_000_000, 1_005_000_000, 1, 8);

        assertThat(startAll(catchUp)).isLessThan(100);
    }

    @Test
    void aBacklogShrinksAsFastAsItGrewOnANodeThatCanJustDoThat() {
        Node node = new Node(2000, 4400);
        node.overtaking = true;

        double drained = node.run(90);

        assertThat(node.worstLatenessMillis).isLessThan(50);
        assertThat(drained).as("old calls a second").isGreaterThan(2000);
    }

    @Test
    void longCollectionsHoldABacklogToThePaceThatIsEnough() {
        Node node = new Node(2000, 20_000);
        node.overtaking = true;
        node.run(20);
        assertThat(node.run(1)).isGreaterThan(10_000);

        node.catchUp.stalled(Duration.ofMillis(40));
        node.run(20);
        assertThat(node.run(10)).isBetween(2560.0, 2760.0);
    }

    @Test
    void aNodeThatIsNearlyFullStillGainsOnItsBacklog() {
        Node node = new Node(2000, 1_000_000);
        node.otherLoad = 0.8;

        assertThat(node.run(30)).isGreaterThan(2200);
    }

    @Test
    void aFullNodeGainsOnlyAQuarter() {
        Node node = new Node(2000, 1_000_000);
        node.otherLoad = 1;
        node.catchUp.caughtUp();
        node.run(30);

        assertThat(node.run(30)).isBetween(2450.0, 2550.0);
    }

    @Test
    void aNodeWhoseTicksAloneMakeItLateStillUsesWhatItCanSpare() {
        Node node = new Node(1000, 5000);
        node.idleLatenessMillis = 7;
        node.run(30);

        assertThat(node.run(30)).isGreaterThan(3500);
        assertThat(node.worstLatenessMillis).isLessThan(50);
    }

    @Test
    void theWaitForATickBetweenTwoPollsCountsAsTimeSpentOnTheBacklog() {
        Node node = new Node(0, 8000);
        node.otherLoad = 0.5;
        node.untilTickNanos = 7_000_000;
        node.run(30);
        assertThat(node.run(30)).isGreaterThan(2500);
    }

    @Test
    void mostOfTheQueueOfASecondsHiccupGoesAtOnce() {
        assertThat(startAll(afterASecondsHiccup())).isGreaterThan(3000);
    }

    private static CatchUp afterASecondsHiccup() {
        CatchUp catchUp = new CatchUp(0);
        catchUp.caughtUp();
        for (long now = 0; now < 1_000_000_000; now += 5_000_000) {
            IntStream.range(0, 25).forEach(_ -> catchUp.queued(1));
            catchUp.polled(now, now + 5_000_000, 1, 8);
        }
        return catchUp;
    }

    private static int startAll(CatchUp catchUp) {
        int started = 0;
        for (; catchUp.allows(); started++) {
            catchUp.started(1);
        }
        return started;
    }

    @Test
    void readsThatKeepTheLoopFullDoNotStarveTheBacklog() {
        Node node = new Node(0, 1_000_000);
        node.otherLoad = 1;
        node.run(10);

        assertThat(node.run(30)).isBetween(900.0, 1100.0);
    }

    @Test
    void aNodeThatCannotKeepUpLetsItsBacklogGrow() {
        Node node = new Node(2000, 1800);
        node.run(30);
        node.worstLatenessMillis = 0;

        assertThat(node.run(30)).isBetween(1200.0, 1800.0);
        assertThat(node.worstLatenessMillis).isLessThan(50);
    }

    @Test
    void aBacklogThatNoOutageLeftIsNotPaced() {
        Node node = new Node(2000, 1800);
        node.catchUp.caughtUp();
        node.run(30);

        assertThat(node.run(30)).isGreaterThan(2000);
    }

    @Test
    void aPaceFoundInAQuietHourIsForgotten() {
        Node node = new Node(0, 20_000);
        node.run(30);
        node.now += 60_000_000_000L;

        assertThat(node.run(1)).as("the least rate, and one burst").isLessThan(1600);
        assertThat(node.run(1)).as("with the burst spent").isLessThan(1200);
    }

    /** Has an endless backlog. A call's cost comes a second after it starts, and timers are later the busier the loop is. */
    private static final class Node {
        private static final long POLL_NANOS = 5_000_000;

        private record Cost(long dueAt, int calls) {}

        private final CatchUp catchUp = new CatchUp(0);
        private final Deque<Cost> costs = new ArrayDeque<>();
        private final int arrivals;
        private final int capacity;
        private double arrived;
        private double busyShare;
        /** As measured on a lightly loaded node. Timers are then 5 ms late at 70% of the capacity. */
        double idleLatenessMillis = 1.5;

        boolean overtaking;
        /** Its turns stay short, since larger batches cost less. */
        boolean isAlwaysAwake;

        long untilTickNanos;
        double otherLoad;
        double worstLatenessMillis;
        long now;

        Node(int arrivals, int capacity) {
            this.arrivals = arrivals;
            this.capacity = capacity;
        }

        /** Returns the calls started a second. */
        double run(int seconds) {
            long started = 0;
            for (long end = now + seconds * 1_000_000_000L; now < end; ) {
                double latenessMillis = idleLatenessMillis / Math.max(0.001, 1 - busyShare);
                worstLatenessMillis = Math.max(worstLatenessMillis, latenessMillis);
                long before = now;
                now += untilTickNanos;
                long setAt = now;
                now += POLL_NANOS + (long) (latenessMillis * 1e6);
                catchUp.polled(
                        setAt, now, isAlwaysAwake ? 0.71 : 0.85 / (otherLoad + busyShare + latenessMillis / 250), 1);
                started += work((now - before) / 1e9);
            }
            return (double) started / seconds;
        }

        private int work(double seconds) {
            int ahead = 0;
            for (arrived += arrivals * seconds; arrived >= 1; arrived--) {
                if (overtaking) {
                    catchUp.overtaken(1);
                    ahead++;
                } else {
                    catchUp.queued(1);
                }
            }
            int calls = startAll(catchUp);
            costs.add(new Cost(now + 1_000_000_000, calls + ahead));
            double due = 0;
            while (costs.getFirst().dueAt() <= now) {
                due += costs.removeFirst().calls();
            }
            // Answers are spread over about half a second.
            busyShare += (due / capacity - busyShare * seconds) / 0.5;
            return calls;
        }
    }
}
