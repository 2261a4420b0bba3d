package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.platform.Ticker;
import larkspur.platform.Ticker.Phase;
import org.junit.jupiter.api.Test;

class TickerTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedLoop loop = new SimulatedLoop(simulation, 0);
    private final Ticker ticker = new Ticker(loop, () -> Duration.ofMillis(10));
    private final List<String> ran = new ArrayList<>();

    @Test
    void theFirstTickComesAtOnceAndTheNextAPeriodLater() {
        Ticker.Job flush = job(Phase.FLUSH);
        flush.request();
        job(Phase.SEAL).request();
        runFor(1);
        flush.request();
        flush.request();
        runFor(29);
        flush.request();
        runFor(1);
        assertThat(ran).containsExactly("SEAL 0", "FLUSH 0", "FLUSH 10", "FLUSH 30");
    }

    @Test
    void hurryingSyncsAndFlushesButStartsNoBatch() {
        job(Phase.WORK).request();
        runFor(3);
        for (Phase phase : Phase.values()) {
            job(phase).request();
        }
        ticker.hurry();
        runFor(20);
        assertThat(ran).containsExactly("WORK 0", "COMMIT 3", "FLUSH 3", "READ 10", "WORK 10", "SEAL 10", "APPLY 10");
    }

    @Test
    void aHurriedJobTakesNoOtherWithItAndRunsOnce() {
        job(Phase.WORK).request();
        runFor(3);
        Ticker.Job link = ticker.job(Phase.FLUSH, () -> ran.add("link " + loop.nanoTime() / 1_000_000));
        job(Phase.FLUSH).request();
        link.request();
        link.hurry();
        runFor(1);
        link.hurry();
        runFor(20);
        assertThat(ran).containsExactly("WORK 0", "link 3", "FLUSH 10");
    }

    @Test
    void aTickThatIsNearJoinsAPeersBatchAndThenLeavesItTimeToComeFirst() {
        Ticker.Job seal = job(Phase.SEAL);
        seal.request();
        runFor(3);
        seal.request();
        ticker.joinPeer(0);
        runFor(4);
        ticker.joinPeer(0);
        runFor(1);
        seal.request();
        runFor(30);
        assertThat(ran).containsExactly("SEAL 0", "SEAL 7", "SEAL 18");
    }

    private Ticker.Job job(Phase phase) {
        return ticker.job(phase, () -> ran.add(phase + " " + loop.nanoTime() / 1_000_000));
    }

    private void runFor(int millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }
}
