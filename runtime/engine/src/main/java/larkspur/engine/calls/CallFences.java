package larkspur.engine.calls;

import java.util.List;
import larkspur.engine.fence.FenceWait;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.RegionFence;
import larkspur.engine.transactions.ProviderTime;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Call;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one service's calls may leave. A call needs the fence at its own region. Each provider witnesses only what it has
 * heard, so a call that {@linkplain Call#needsBothFences says so} also needs the fence at its subject's region of the other provider,
 * and those of the shard's other groups.
 */
final class CallFences {
    /**
     * A fence without which no call of an operation may leave.
     *
     * @param elsewhere whether it is the other provider's
     */
    record Obstacle(FenceWait waiting, boolean elsewhere) {}

    private final GroupFence group;
    private final ProviderTime time;
    private final ProviderFences own;
    private final List<ProviderFences> others;

    /** Takes all the providers that the group calls. */
    CallFences(ServiceStore store, Provider provider, List<Provider> providers) {
        this.group = store.fence();
        this.time = store.world().providerTime();
        this.own = new ProviderFences(group, provider);
        this.others = providers.stream()
                .map(each -> new ProviderFences(group, each))
                .filter(fences -> !fences.regions().equals(own.regions()))
                .toList();
    }

    RegionFence regionOf(Task task) {
        return own.of(task.subject);
    }

    List<RegionFence> formerRegionsOf(Task task) {
        return own.formerOf(task.subject);
    }

    /** Whether any of the operation's calls may be tried now. Answers that are about to come are waited for, so that no call fails for them. */
    boolean admits(Call.Operation operation) {
        return group.isWorking()
                && (group.holdsAll() || (!group.awaitsFirstAnswers() && obstacleTo(operation) == null));
    }

    @Nullable
    Obstacle obstacleTo(Call.Operation operation) {
        if (group.holdsAll() || !group.isWorking()) {
            return null;
        }
        if (own.holdsNone()) {
            return new Obstacle(own.shortestWait(), false);
        }
        if (!operation.needsBothFences()) {
            return null;
        }
        FenceWait elsewhere = others.stream()
                .filter(ProviderFences::holdsNone)
                .findFirst()
                .map(ProviderFences::shortestWait)
                .orElseGet(group::waitForSiblings);
        return elsewhere == null ? null : new Obstacle(elsewhere, true);
    }

    /** Why the task's next request must not leave, or null if it may. It then fails as if the silent provider had been called. */
    @Nullable
    Outcome hindranceTo(Task task) {
        if (!group.isWorking()) {
            return new Outcome.Interrupted();
        }
        if (!group.holdsAll()) {
            if (!own.of(task.subject).isHeld()) {
                return new Outcome.Failed(own.of(task.subject).error(), false);
            }
            for (ProviderFences other : others) {
                if (task.call.needsBothFences() && !other.of(task.subject).isHeld()) {
                    return new Outcome.Failed(other.of(task.subject).error(), true);
                }
            }
            FenceWait siblings = group.waitForSiblings();
            if (task.call.needsBothFences() && siblings != null) {
                return new Outcome.Failed(siblings.error(), true);
            }
        }
        return task.call.deadline() != 0 && !task.call.inDoubt() && !time.isChecked(task.subject.key())
                ? new Outcome.Failed("the provider whose clock ends the hold has not answered this node", true)
                : null;
    }
}
