package larkspur.engine.messaging;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.RegionFence;
import larkspur.engine.fence.SiblingState;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.Header;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.transactions.TableByte;
import larkspur.engine.v1.GroupStatement;
import larkspur.engine.v1.SagaMessage;
import larkspur.spi.Position;
import larkspur.spi.RecoveryRules;

/**
 * Ties together the Raft groups of a shard whose services have groups of their own.
 *
 * <p>After a cold start a group sends no call or event until the others have shown that it has forgotten no batch which they have taken
 * or handed over. If it has, it closes. Each group's fence vouches only for that group, so its calls that need both fences also wait until
 * the others have installed theirs. A shard is closed while any of its groups is.
 *
 * <p>A leader asks the others when its term begins, and for as long as it waits for one. The group that recovers the shard also asks
 * for their positions now and then. If it is ever rolled back alone, the orders that it has lost are in the providers' lists from there on.
 */
public final class SiblingGroups {
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** A shard may stay closed, or a provider down, for hours. */
    private static final Duration LONGEST_PERIOD = Duration.ofSeconds(1);

    private static final Duration BETWEEN_POSITIONS = Duration.ofMinutes(1);

    private final List<ServiceStore> stores;
    private final ServiceStore first;
    private final GroupFence fence;
    private final LeaderRouter router;

    /** The first store of each of the other groups. */
    private final List<StoreId> siblings;

    /** The latest from each, by the service of that store. */
    private final Map<String, GroupStatement> heard = new HashMap<>();

    /** When each one's position was last stored, on the store's clock. */
    private final Map<String, Long> positionedMillis = new HashMap<>();

    private Duration period = PERIOD;

    /** Whether a next leader could find the group unchecked. It would then take any batch that left meanwhile for a forgotten one. */
    private boolean awaitsCheck;

    public SiblingGroups(List<ServiceStore> stores, List<StoreId> siblings, LeaderRouter router) {
        this.stores = stores;
        this.first = stores.getFirst();
        this.fence = first.fence();
        this.siblings = siblings;
        this.router = router;
        this.awaitsCheck = !siblings.isEmpty() && isUnchecked();
        judge();
        if (!siblings.isEmpty()) {
            repeat();
        }
    }

    public void hear(GroupStatement statement) {
        heard.put(statement.getSender(), statement);
        if (statement.getFenceFailing()) {
            fence.noteSiblingFailing();
        }
        judge();
        if (wantsPositionOf(statement.getSender()) && !statement.getPosition().isEmpty()) {
            positionedMillis.put(statement.getSender(), first.elapsedMillis());
            fence.notePositionOfSibling(statement.getSender(), Position.parse(statement.getPosition()));
        }
        if (statement.getWantsAnswer()) {
            tell(new StoreId(statement.getSender(), first.id().shard()), false);
        }
    }

    /** A group that is not working may be an old copy, and must keep the positions of its own time. */
    private boolean wantsPositionOf(String service) {
        Long last = positionedMillis.get(service);
        return (last == null || first.elapsedMillis() - last >= BETWEEN_POSITIONS.toMillis())
                && fence.isWorking()
                && recoversTheShard();
    }

    private boolean recoversTheShard() {
        return stores.stream().anyMatch(store -> store.service().recovery().orElse(null) instanceof RecoveryRules);
    }

    public boolean hasHeardAll() {
        return heard.size() == siblings.size();
    }

    /** Whether the group is older than another. */
    public boolean hasForgottenEvents() {
        return stores.stream().anyMatch(this::hasForgotten);
    }

    /** Whether a recovery can plan all of the group's work anew. The group that runs it must know from where to list what it has lost. */
    public boolean isReplaceable() {
        return !fence.isUpgrading()
                && stores.stream()
                        .allMatch(store -> !store.header().hasLostEvents()
                                && store.service().recovery().isPresent())
                && (!recoversTheShard()
                        || siblings.stream()
                                .allMatch(sibling -> fence.positionOfSibling(sibling.service())
                                        .isPresent()));
    }

    /** Whether all others have spoken since this timeline's recovery stopped them, so that their marks are final. */
    public boolean haveAllStopped() {
        return hasHeardAll()
                && heard.values().stream()
                        .allMatch(other -> other.getTimeline() == fence.fence().timeline());
    }

    /** Makes the group's streams go on from where the others have them. A recovery must have taken all work that they carried. */
    public void rejoin(Function<ServiceStore, Outbox> outboxOf) {
        List<GroupStatement.Store> others = heard.values().stream()
                .flatMap(statement -> statement.getStoresList().stream())
                .toList();
        for (ServiceStore own : stores) {
            Header header = own.header();
            long highestMark = 0;
            for (GroupStatement.Store other : others) {
                highestMark = Math.max(highestMark, other.getInboxMarks(own.number()));
                header.mark(
                        other.getNumber(),
                        Math.max(header.markOf(other.getNumber()), other.getAcknowledged(own.number())));
            }
            if (highestMark > header.lastBatchHandedOut()) {
                outboxOf.apply(own).restartAfter(highestMark);
            }
        }
        noteChecked();
    }

    /** Whether the term has just begun, and the shard may be about to close for what this group finds, or has yet to tell the others. */
    public boolean isComparing() {
        boolean allKnow = hasHeardAll() && heard.values().stream().allMatch(GroupStatement::getKnowsOfClosing);
        return fence.hasJustBegun() && (fence.ownClosedReason().isEmpty() ? awaitsCheck : !allKnow);
    }

    private boolean hasForgotten(ServiceStore own) {
        Header header = own.header();
        return header.hasLostEvents()
                || heard.values().stream()
                        .flatMap(statement -> statement.getStoresList().stream())
                        .anyMatch(other -> other.getInboxMarks(own.number()) > header.lastBatchHandedOut()
                                || other.getAcknowledged(own.number()) > header.markOf(other.getNumber()));
    }

    private void closeFor(ServiceStore store) {
        fence.close(
                store.id().service()
                        + " has forgotten events that it exchanged with the shard's other services. Its folders"
                        + " are older than theirs, so mount the right ones, or run 'larkspur recover'. Only if that refuses, every node must be restored from one backup");
    }

    private void noteChecked() {
        stores.forEach(store -> store.header().noteChecked());
        first.whenCommitted(() -> {
            awaitsCheck = false;
            judge();
        });
    }

    private void judge() {
        List<ServiceStore> forgetful =
                stores.stream().filter(this::hasForgotten).toList();
        forgetful.forEach(this::closeFor);
        if (isUnchecked() && forgetful.isEmpty() && hasHeardAll()) {
            noteChecked();
        }
        // A statement of an earlier timeline is from before the recovery that has opened this group.
        String closedReason = heard.values().stream()
                .filter(other -> !other.getRecovering()
                        && other.getTimeline() >= fence.fence().timeline())
                .map(GroupStatement::getClosedReason)
                .filter(reason -> !reason.isEmpty())
                .min(String::compareTo)
                .orElse("");
        boolean anyClosed = heard.values().stream()
                .anyMatch(other -> !other.getClosedReason().isEmpty());
        fence.followSiblings(new SiblingState(closedReason, awaitsCheck || anyClosed, judgeFences()));
    }

    private SiblingState.Fences judgeFences() {
        if (!awaitsFences()) {
            return SiblingState.Fences.INSTALLED;
        }
        if (siblings.stream().noneMatch(this::isAwaited)) {
            stores.forEach(store -> store.header().noteSiblingsFenced());
            return SiblingState.Fences.INSTALLED;
        }
        return heard.values().stream().anyMatch(GroupStatement::getFenceFailing)
                ? SiblingState.Fences.FAILING
                : SiblingState.Fences.AWAITED;
    }

    private boolean awaitsFences() {
        return fence.isFoundedBySiblings()
                || stores.stream().anyMatch(store -> store.header().awaitsSiblingFences());
    }

    private boolean isUnchecked() {
        return stores.stream().anyMatch(store -> store.header().isUnchecked());
    }

    private boolean isAwaited(StoreId sibling) {
        GroupStatement statement = heard.get(sibling.service());
        return statement == null
                || !statement.getClosedReason().isEmpty()
                || (awaitsFences() && !statement.getFenced());
    }

    private void repeat() {
        if (!first.isCurrent()) {
            return;
        }
        judge();
        List<StoreId> told = siblings.stream()
                .filter(sibling ->
                        isAwaited(sibling) || !fence.ownClosedReason().isEmpty() || wantsPositionOf(sibling.service()))
                .toList();
        told.forEach(sibling -> tell(sibling, true));
        period = told.isEmpty() ? PERIOD : period.plus(PERIOD.dividedBy(4));
        first.world().loop().schedule(period.compareTo(LONGEST_PERIOD) < 0 ? period : LONGEST_PERIOD, this::repeat);
    }

    /** It goes to all the sibling's replicas, which pass it on, since the link between two leaders can fail by itself. */
    private void tell(StoreId sibling, boolean wantsAnswer) {
        GroupStatement.Builder statement = GroupStatement.newBuilder()
                .setSender(first.id().service())
                .setTimeline(fence.fence().timeline())
                .setClosedReason(fence.ownClosedReason())
                .setRecovering(fence.state() == GroupFence.State.RECOVERING)
                .setFenced(!isUnchecked() && fence.regions().stream().allMatch(RegionFence::isHeld))
                .setFenceFailing(fence.regions().stream()
                        .anyMatch(region -> region.lastFailed().isPresent()))
                .setKnowsOfClosing(!fence.isOpen())
                .setWantsAnswer(wantsAnswer);
        if (fence.position().index() > 0) {
            statement.setPosition(fence.position().text());
        }
        for (ServiceStore store : stores) {
            GroupStatement.Store.Builder part = statement.addStoresBuilder().setNumber(store.number());
            for (int other = 0; other < TableByte.MOST_SERVICES; other++) {
                part.addInboxMarks(store.header().markOf(other))
                        .addAcknowledged(store.header().acknowledgedBy(other));
            }
        }
        first.whenConfirmed(
                () -> router.sendToReplicas(sibling, SagaMessage.newBuilder().setStatement(statement)));
    }
}
