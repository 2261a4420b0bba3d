package larkspur.engine.calls;

import java.time.Duration;
import java.util.Optional;
import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Traits;
import larkspur.spi.Call;
import org.jspecify.annotations.Nullable;

/**
 * An operation's circuit as one group sees it. While all its calls wait for a fence, the requests for that fence stand in for the
 * gate's probes. So the wait is an outage like any other: the backlog costs no writes, and budgets run.
 */
record FencedCircuit(Gate.Circuit gate, CallFences fences, Call.Operation operation) implements Gate.Circuit {
    @Override
    public Gate.@Nullable Permit tryAcquire(Gate.Lane lane, int throttles, Traits traits) {
        return fences.admits(operation) ? gate.tryAcquire(lane, throttles, traits) : null;
    }

    @Override
    public boolean suspects(Traits traits) {
        return gate.suspects(traits);
    }

    @Override
    public boolean singlesOut(int throttles) {
        return gate.singlesOut(throttles);
    }

    @Override
    public boolean wantsNewest() {
        return gate.wantsNewest();
    }

    @Override
    public boolean isDown() {
        CallFences.Obstacle obstacle = fences.obstacleTo(operation);
        return gate.isDown() || (obstacle != null && obstacle.waiting().length().compareTo(Gate.DOWN_AFTER) >= 0);
    }

    @Override
    public Duration heldFor() {
        CallFences.Obstacle obstacle = fences.obstacleTo(operation);
        return obstacle == null ? gate.heldFor() : obstacle.waiting().length();
    }

    @Override
    public boolean wasAnsweredWithin(Duration time) {
        return gate.wasAnsweredWithin(time);
    }

    @Override
    public void hastenProbe() {
        gate.hastenProbe();
    }

    @Override
    public Optional<Duration> lastFoundHopeless() {
        CallFences.Obstacle obstacle = fences.obstacleTo(operation);
        return obstacle == null ? gate.lastFoundHopeless() : obstacle.waiting().lastFailed();
    }

    /** Whether the operation waits only for the other provider. */
    boolean waitsElsewhere() {
        CallFences.Obstacle obstacle = fences.obstacleTo(operation);
        return obstacle != null && obstacle.elsewhere();
    }

    /** The error of a call that is given up without having been tried. */
    String whyUntried() {
        CallFences.Obstacle obstacle = fences.obstacleTo(operation);
        return "not tried: "
                + (obstacle == null
                        ? "the provider was down throughout"
                        : obstacle.waiting().error());
    }
}
