package larkspur.engine.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.engine.fence.CallerNames;
import larkspur.engine.fence.ChildFence;
import larkspur.engine.fence.Region;
import larkspur.engine.fence.RegionLeases;
import larkspur.engine.fence.VersionMark;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.CallerFence;
import larkspur.engine.v1.RecoveryReply;
import larkspur.engine.v1.RecoveryRequest;
import larkspur.platform.Feature;
import larkspur.platform.Releases;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryReport.Phase;

/** The first step of recovery. It reads the providers' fences, and replaces them with those of a higher timeline. */
final class Fencing {
    /** How long the providers' positions and leases must stand still before it is assumed that no other copy of the shard is at work. */
    private static final Duration QUIET = RegionLeases.LENGTH;

    /** How long an open shard waits for a provider to show that it still has the shard's fences. */
    private static final Duration PATIENCE_WHILE_OPEN = Duration.ofMinutes(1);

    /** One name under which a region may have heard calls that the shard does not know. */
    record Caller(Region region, String name, Optional<Position> upTo) {}

    /**
     * From here on, no call of an earlier timeline is accepted.
     *
     * @param listsSuffice false if the providers' lists can't show all that has happened, so that every open order must be looked up
     * @param adapters the id of each region that was asked
     * @param markedVersion that of the family's highest {@link VersionMark}, or 0
     */
    record Fenced(
            int timeline,
            List<RecoveryReply> groups,
            List<Caller> callers,
            boolean listsSuffice,
            Map<String, String> adapters,
            int markedVersion) {
        boolean hasFormerRegions() {
            return groups.stream()
                    .flatMap(group -> group.getCallersList().stream())
                    .anyMatch(RecoveryReply.Caller::getFormer);
        }
    }

    private final Run run;
    private final List<Region> regions;
    private final Consumer<Fenced> then;
    private final long beganMillis;
    private List<RecoveryReply> groups = List.of();

    Fencing(Run run, Consumer<Fenced> then) {
        this.run = run;
        this.then = then;
        this.beganMillis = run.store.elapsedMillis();
        this.regions = run.providers.stream()
                .flatMap(source -> source.provider().allRegions().stream())
                .toList();
    }

    void start() {
        run.enter(Phase.CHECKING);
        run.changeRow(row -> row.getReportBuilder().clearNeedsAllRegionsListed());
        describe();
    }

    private void describe() {
        run.askAll(RecoveryRequest.newBuilder().setRestartStreams(true), replies -> {
            groups = asKnownHere(replies);
            if (groups.stream().anyMatch(group -> group.getForgotEvents() && !group.getReplaceable())) {
                run.finish(
                        Phase.NEEDS_WHOLE_RESTORE,
                        "one service's folders are older than another's, so every node must be restored from one backup");
            } else if (run.store.fence().range().nextChild() < run.shardCount()) {
                run.finish(
                        Phase.NEEDS_WHOLE_RESTORE,
                        "its folders are from before a split that other nodes know of, so every node must be restored from one backup");
            } else if (groups.stream().allMatch(RecoveryReply::getCompared)) {
                survey(this::check);
            } else {
                run.after(Run.RETRY, this::describe);
            }
        });
    }

    /** If this group is older than the others, the shard knows of their calls only as far as this group does. */
    private List<RecoveryReply> asKnownHere(List<RecoveryReply> replies) {
        if (!replies.getLast().getForgotEvents()) {
            return replies;
        }
        List<RecoveryReply> known = new ArrayList<>();
        for (int index = 0; index < replies.size(); index++) {
            RecoveryReply.Builder group = replies.get(index).toBuilder();
            run.store
                    .fence()
                    .positionOfSibling(run.groups.get(index).service())
                    .map(Position::text)
                    .ifPresent(last -> group.getCallersBuilderList().stream()
                            .filter(caller -> caller.getUpTo().compareTo(last) > 0)
                            .forEach(caller -> caller.setUpTo(last)));
            known.add(group.build());
        }
        return known;
    }

    /** A request that waited for good would one day recover a shard that nobody has looked at. */
    private void checkAgain() {
        if (run.store.elapsedMillis() - beganMillis < PATIENCE_WHILE_OPEN.toMillis()) {
            describe();
        } else {
            leaveOpen();
        }
    }

    private void leaveOpen() {
        // A leader may have opened the shard and lost its term before it said so.
        run.changeRow(row -> row.clearUnfinishedSince()
                .clearDoubtsAll()
                .clearBothMayLackCalls()
                .clearRestartsStreams());
        run.finish(
                run.row().getUpgrading() ? Phase.UPGRADING : Phase.OPEN,
                ReservationReview.reason(run.store.fence(), ""));
    }

    private boolean groupsAreSound() {
        return groups.stream().allMatch(group -> group.getOpen() && !group.getLostFence());
    }

    /** Other shards' regions are asked only if this shard may have called them, so that their outage doesn't keep it closed. */
    private void survey(Consumer<List<Survey>> next) {
        Run.<Region, Survey>inTurn(regions.stream().filter(this::isCalled).toList(), this::survey, own -> {
            boolean mayHaveMoved = hasMoved(own)
                    || own.stream().anyMatch(this::lacksACaller)
                    || census(own).gap().isPresent()
                    || run.row().getAsked().getAllRegionsListed();
            Run.<Region, Survey>inTurn(
                    regions.stream()
                            .filter(region -> mayHaveMoved && !isCalled(region))
                            .toList(),
                    this::survey,
                    others -> next.accept(
                            Stream.concat(own.stream(), others.stream()).toList()));
        });
    }

    private boolean isCalled(Region region) {
        return callersAt(region, groups).findAny().isPresent();
    }

    /** Whether some of the shard's calls may be at another region than their customers have now. */
    private boolean hasMoved(List<Survey> surveys) {
        return groups.stream().anyMatch(RecoveryReply::getRegionsChanged)
                || census(surveys).showsAReplacement()
                || regions.stream().anyMatch(this::isToBeSearched)
                || surveys.stream()
                        .anyMatch(survey -> survey.showsAnotherList()
                                || (!isCalled(survey.region())
                                        && !survey.names().isEmpty()));
    }

    /** Whether the operator wants every region searched, and the shard does not yet take this one for a former region. */
    private boolean isToBeSearched(Region region) {
        return run.row().getAsked().getSearchAllRegions()
                && regions.stream().anyMatch(other -> other.provider().equals(region.provider()) && other.number() > 0)
                && callersAt(region, groups).noneMatch(each -> each.getValue().getFormer());
    }

    private RegionCensus census(List<Survey> surveys) {
        return new RegionCensus(groups, surveys);
    }

    /** Whether the shard may have made calls, since its data was written, at a region that this node's list doesn't lead to. */
    private boolean lacksARegion(List<Survey> surveys) {
        boolean findsItsOwn = knownCallers()
                .filter(caller -> upToOf(caller).isPresent())
                .allMatch(caller ->
                        surveys.stream().anyMatch(survey -> survey.names().contains(caller.getName())));
        return (isRestoredAcrossAMove(surveys) && !findsItsOwn)
                || !RegionMarks.areComplete(surveys.stream()
                        .flatMap(survey -> survey.laterMarks().stream())
                        .toList());
    }

    /** Adapters that were written for release 0.4.0 name no caller once their fences have been emptied. */
    private boolean mayHideASplit(List<Survey> surveys) {
        return groups.stream().anyMatch(RecoveryReply::getRestored)
                && knownCallers().anyMatch(caller -> upToOf(caller).isPresent())
                && surveys.stream().allMatch(survey -> survey.names().isEmpty());
    }

    private boolean isRestoredAcrossAMove(List<Survey> surveys) {
        return groups.stream().anyMatch(RecoveryReply::getRestored) && hasMoved(surveys);
    }

    private void survey(Region region, Consumer<Survey> next) {
        region.witness().fences(run.store.fence().names().familyPrefix(), run.whileLive(answer -> {
            switch (answer) {
                case Witness.Fences found -> {
                    run.waitFor("");
                    next.accept(sort(region, found));
                }
                case Witness.Failed(String error) -> {
                    run.waitFor(region.name() + " gives no list of fences: " + error);
                    run.after(Run.RETRY, groupsAreSound() ? this::checkAgain : () -> survey(region, next));
                }
            }
        }));
    }

    private Survey sort(Region region, Witness.Fences found) {
        List<CallerFence> all = found.fences();
        List<String> unfenced = found.unfenced();
        List<CallerFence> family =
                all.stream().filter(held -> !RegionMarks.isMark(held.caller())).toList();
        CallerNames names = run.store.fence().names();
        List<CallerFence> own = family.stream()
                .filter(held -> names.isOwnOrDescendant(held.caller()))
                .toList();
        Predicate<CallerFence> later = held -> held.fence().timeline() > knownTimeline(region);
        List<CallerFence> usurpers = family.stream()
                .filter(held -> (names.isAncestor(held.caller())
                                && later.test(held)
                                && own.stream().anyMatch(later))
                        || (names.isParent(held.caller()) && birthAt(region).isPresent()))
                .sorted(Comparator.comparingInt(held -> names.shardOf(held.caller())))
                .toList();
        List<String> laterMarks = all.stream()
                .map(CallerFence::caller)
                .filter(caller -> RegionMarks.isAfter(knownTimeline(region), caller))
                .toList();
        return new Survey(
                region,
                found.adapter(),
                own,
                usurpers,
                Stream.concat(family.stream().map(CallerFence::caller), unfenced.stream())
                        .filter(names::isAncestor)
                        .toList(),
                unfenced.stream().filter(names::isOwnOrDescendant).toList(),
                laterMarks,
                found.markedVersion());
    }

    /** The timeline of the shard's data, as far as this region is concerned. The recovery that began it has dealt with every earlier call. */
    private int knownTimeline(Region region) {
        return lowestUpTo(callersAt(region, groups).map(Map.Entry::getValue))
                .or(() -> lowestUpTo(knownCallers()))
                .map(last -> last.fence().timeline())
                .orElse(0);
    }

    /** The start of the fence that the parent installed for this shard, unless the shard is known to have replaced it at this region. */
    private Optional<Position> birthAt(Region region) {
        return callersAt(region, groups)
                .flatMap(each -> upToOf(each.getValue()).stream())
                .filter(last -> last.index() == 0)
                .findAny();
    }

    /** The fences that the groups know this region to have taken. */
    private List<CallerFence> ownFencesAt(Region region) {
        return callersAt(region, groups)
                .filter(each -> each.getValue().getHeld())
                .map(each -> new CallerFence(each.getValue().getName(), each.getKey(), Optional.empty(), 0))
                .toList();
    }

    private void check(List<Survey> first) {
        RecoverShard asked = run.row().getAsked();
        Optional<String> gap = census(first).gap();
        if (groupsAreSound()
                && first.stream().noneMatch(this::hasLostAFence)
                && regions.stream().noneMatch(this::isToBeSearched)) {
            leaveOpen();
        } else if (markedVersion(first) > Releases.CURRENT.getNewestVersion()) {
            run.finish(
                    Phase.NEEDS_LATER_RELEASE,
                    "the cluster has been at version %d, whose calls release %s would misread"
                            .formatted(markedVersion(first), Releases.describe(Releases.CURRENT)));
        } else if (isFromBeforeTheUpgrade() && !run.row().getAsked().getForgetLostOrders()) {
            run.finish(
                    Phase.NEEDS_FORGET_LOST_ORDERS,
                    "its data is from before the cluster's upgrade. No provider can list the calls that the earlier release made"
                            + " afterwards, so orders that the shard has lost can't all be found, and a repeat of their keys would be charged again");
        } else if (gap.isPresent() && !asked.getForgetLostOrders()) {
            // An open shard shows no stopped recovery, and this one can't make its calls.
            run.store.fence().close("an operator has begun its recovery");
            run.finish(Phase.NEEDS_FORGET_LOST_ORDERS, gap.get());
        } else if (census(first).reachesNoKnownAdapter()) {
            run.store.fence().close("an operator has begun its recovery");
            run.finish(
                    Phase.NEEDS_KNOWN_ADAPTER,
                    ("payment-url and warehouse-url lead to none of its adapters, whose ids are %s. One must stay listed, since only it can"
                                    + " tell a later restore of the others' successors, whose orders would otherwise be charged again")
                            .formatted(String.join(" and ", census(first).unreachable())));
        } else if (lacksARegion(first) && !run.row().getAsked().getForgetLostOrders()) {
            run.finish(
                    Phase.NEEDS_FORGET_LOST_ORDERS,
                    "since its data was written it has called a region that payment-url and warehouse-url don't lead to, or that has lost its fences."
                            + " Orders that only that region knows would be charged again. List every region that the cluster has had since");
        } else if (mayHideASplit(first) && !run.row().getAsked().getForgetLostOrders()) {
            run.finish(
                    Phase.NEEDS_FORGET_LOST_ORDERS,
                    "no adapter names it, so none would name a shard that was split off it after the backup, whose orders would be charged again."
                            + " Check the adapters' addresses, and that GET /v1/fences lists callers that have calls and no fence");
        } else if (census(first).needsOperatorsWord() && !asked.getAllRegionsListed() && !asked.getForgetLostOrders()) {
            run.store.fence().close("an operator has begun its recovery");
            run.changeRow(row -> row.getReportBuilder().setNeedsAllRegionsListed(true));
            run.finish(
                    Phase.NEEDS_FORGET_LOST_ORDERS,
                    "its data names no adapter, as before cluster version 6, so a change of providers or regions may have left no sign."
                            + " Orders at a region that payment-url and warehouse-url don't list would be charged again");
        } else if (run.row().getAsked().getTakeOver()) {
            raise(first);
        } else {
            run.after(QUIET, () -> survey(second -> raiseIfQuiet(first, second)));
        }
    }

    private static int markedVersion(List<Survey> surveys) {
        return surveys.stream().mapToInt(Survey::markedVersion).max().orElse(0);
    }

    /** A run that starts over has passed this test before. */
    private boolean isFromBeforeTheUpgrade() {
        return groups.stream().anyMatch(RecoveryReply::getUpgrading)
                && !run.row().getDoubtsAll();
    }

    private boolean hasLostAFence(Survey survey) {
        return ownFencesAt(survey.region()).stream()
                .anyMatch(own -> survey.of(own.caller())
                        .map(held -> held.fence().isOlderThan(own.fence()))
                        .orElse(true));
    }

    private void raiseIfQuiet(List<Survey> first, List<Survey> second) {
        if (!regionsIn(first).equals(regionsIn(second))) {
            // A fence that was lost meanwhile has brought further regions in, and those have not been watched yet.
            check(second);
            return;
        }
        for (int index = 0; index < second.size() && !run.row().getAsked().getTakeOver(); index++) {
            Survey before = first.get(index);
            if (second.get(index).fences().stream()
                    .anyMatch(now -> !before.fences().contains(now) && !isOwn(now.fence()))) {
                run.finish(
                        Phase.NEEDS_TAKE_OVER,
                        "another copy of this shard is still at work at "
                                + before.region().name());
                return;
            }
        }
        if (!run.row().getAsked().getTakeOver() && awaitsOnlyALease()) {
            // Whoever renewed it has stopped, or the renewal was a late one of the shard's own. Its start check decides
            // the rest.
            describe();
        } else {
            raise(second);
        }
    }

    private boolean awaitsOnlyALease() {
        return groups.stream().anyMatch(RecoveryReply::getAwaitsLease)
                && groups.stream()
                        .allMatch(group -> (group.getOpen() || group.getAwaitsLease()) && !group.getLostFence());
    }

    private static List<String> regionsIn(List<Survey> surveys) {
        return surveys.stream().map(survey -> survey.region().name()).toList();
    }

    private boolean isOwn(Fence fence) {
        return groups.stream().anyMatch(group -> group.getFence().equals(fence.text()));
    }

    /** A restored cluster may have a key that was replaced since, and must not serve with it. */
    private void raise(List<Survey> surveys) {
        run.records.outdatedSettings(run.whileLive(answer -> {
            switch (answer) {
                case OutsideRecords.Found(List<String> names) when names.isEmpty() -> spreadVersionMark(surveys);
                case OutsideRecords.Found(List<String> names) ->
                    run.finish(
                            Phase.NEEDS_SETTINGS,
                            "these settings were changed after its data was written, and have their old values: "
                                    + String.join(", ", names));
                case OutsideRecords.Failed(String cause) -> {
                    run.waitFor(cause);
                    run.after(Run.RETRY, this::describe);
                }
            }
        }));
    }

    /** A region that is new, or has lost its fences, gets the family's mark again. All regions may have lost it. */
    private void spreadVersionMark(List<Survey> surveys) {
        int present = run.store.world().clusterVersion().getAsInt();
        boolean mayHaveLostIt = Feature.VERSION_MARKS.isOnAt(present)
                && surveys.stream().filter(survey -> isCalled(survey.region())).allMatch(this::lacksACaller);
        VersionMark mark = new VersionMark(
                run.store.fence().names().familyPrefix(),
                Math.max(markedVersion(surveys), mayHaveLostIt ? present : 0));
        Run.<Survey, Boolean>inTurn(
                surveys.stream()
                        .filter(survey -> survey.markedVersion() < mark.version())
                        .toList(),
                (survey, next) -> survey.region().witness().install(mark, run.whileLive(answer -> {
                    if (answer instanceof Witness.Installed) {
                        next.accept(true);
                    } else {
                        run.waitFor(survey.region().name() + " has not taken the mark of the cluster version");
                        run.after(Run.RETRY, this::describe);
                    }
                })),
                _ -> raiseTimeline(surveys));
    }

    private void raiseTimeline(List<Survey> surveys) {
        run.enter(Phase.FENCING);
        int timeline = 1
                + Stream.concat(
                                groups.stream().map(group -> Fence.parse(group.getFence())),
                                surveys.stream()
                                        .flatMap(survey ->
                                                Stream.concat(survey.fences().stream(), survey.usurpers().stream()))
                                        .map(CallerFence::fence))
                        .mapToInt(Fence::timeline)
                        .max()
                        .orElseThrow();
        boolean lostAFence = groups.stream().anyMatch(RecoveryReply::getLostFence)
                || surveys.stream().anyMatch(survey -> hasLostAFence(survey) || lacksACaller(survey));
        if (lostAFence || groups.stream().anyMatch(RecoveryReply::getUpgrading) || hasMoved(surveys)) {
            // Once the new fence stands, a run that starts over could no longer tell.
            run.changeRow(row -> row.setDoubtsAll(true));
        }
        if (lostAFence && !groups.stream().allMatch(RecoveryReply::getOpen)) {
            run.changeRow(row -> row.setBothMayLackCalls(true));
        }
        if (groups.stream().anyMatch(RecoveryReply::getForgotEvents)) {
            run.changeRow(row -> row.setRestartsStreams(true).setDoubtsAll(true));
        }
        if (groups.stream().allMatch(group -> Fence.parse(group.getFence()).timeline() < timeline - 1)) {
            run.changeRow(row -> row.setMissedARecovery(true));
        }
        if (groups.stream().anyMatch(RecoveryReply::getResumed)) {
            run.changeRow(row -> row.setResumed(true));
        }
        RegionCensus census = census(surveys);
        Set<String> givenUp = census.unreachable();
        boolean moved = hasMoved(surveys) || census.gap().isPresent();
        List<Survey> used = surveys.stream()
                .filter(survey ->
                        isCalled(survey.region()) || !survey.names().isEmpty() || isToBeSearched(survey.region()))
                .toList();
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder()
                .setRaiseTo(timeline)
                .setRestartStreams(run.row().getRestartsStreams());
        if (moved) {
            used.forEach(survey -> request.addFormerRegions(survey.region().name()));
        }
        run.whenCommitted(() -> run.askAll(request, raised -> {
            if (raised.stream().allMatch(group -> isRecoveringIn(timeline, group))) {
                groups = asKnownHere(raised);
                mark(
                        moved ? regions : List.of(),
                        givenUp,
                        () -> Run.<Survey, List<Caller>>inTurn(
                                used,
                                (survey, next) -> install(survey, used, next),
                                callers -> then.accept(new Fenced(
                                        timeline,
                                        raised,
                                        callers.stream().flatMap(List::stream).toList(),
                                        !run.row().getDoubtsAll(),
                                        census.adapters(),
                                        markedVersion(surveys)))));
            } else {
                run.startOver("one of its groups has changed its leader");
            }
        }));
    }

    private void mark(List<Region> list, Set<String> givenUp, Runnable next) {
        String family = run.store.fence().names().familyPrefix();
        Fence fence = run.store.fence().fence();
        List<Caller> marks = new ArrayList<>();
        BiConsumer<Region, String> add = (region, name) -> marks.add(new Caller(region, name, Optional.empty()));
        list.forEach(region -> add.accept(region, RegionMarks.member(family, fence, list.indexOf(region))));
        list.forEach(region -> add.accept(region, RegionMarks.count(family, fence, list.size())));
        givenUp.forEach(
                adapter -> list.forEach(region -> add.accept(region, RegionMarks.predecessor(family, fence, adapter))));
        Run.<Caller, Caller>inTurn(
                marks, (mark, done) -> install(mark, fence, Optional.empty(), done), _ -> next.run());
    }

    static boolean isRecoveringIn(int timeline, RecoveryReply group) {
        return group.getRecovering() && Fence.parse(group.getFence()).timeline() == timeline;
    }

    private boolean lacksACaller(Survey survey) {
        return callersAt(survey.region(), groups)
                .anyMatch(each -> survey.of(each.getValue().getName()).isEmpty());
    }

    /** A region may also hold names that no group uses there any more, since the list of regions has changed. They are fenced too. */
    private void install(Survey survey, List<Survey> all, Consumer<List<Caller>> next) {
        List<Map.Entry<Fence, Caller>> callers = new ArrayList<>();
        int known = knownTimeline(survey.region());
        List<Caller> onlyListed = new ArrayList<>();
        for (CallerFence usurper : survey.usurpers()) {
            Caller caller = new Caller(
                    survey.region(), usurper.caller(), birthAt(survey.region()).or(() -> startOf(known + 1)));
            if (hasTheBuckets(usurper.fence(), survey)) {
                callers.add(Map.entry(run.store.fence().fence(), caller));
            } else {
                onlyListed.add(caller);
            }
        }
        callersAt(survey.region(), groups)
                .forEach(each -> callers.add(Map.entry(
                        each.getKey(),
                        new Caller(survey.region(), each.getValue().getName(), upToOf(each.getValue())))));
        for (String name : namesAt(survey, all)) {
            if (callers.stream().noneMatch(each -> each.getValue().name.equals(name))
                    && !isOfATwinRegion(name, survey, all)) {
                callers.add(Map.entry(
                        fenceFor(name, survey.region()),
                        new Caller(survey.region(), name, lowestUpTo(name).or(() -> startOf(known)))));
            }
        }
        // A region that has lost its fences still has the calls of an ancestor that only the other regions show.
        all.stream()
                .flatMap(other -> other.usurpers().stream())
                .filter(held -> run.row().getDoubtsAll() && held.fence().timeline() > known)
                .map(held -> CallerNames.at(survey.region(), held.caller()))
                .distinct()
                .filter(name -> survey.of(name).isEmpty())
                .forEach(name -> onlyListed.add(new Caller(survey.region(), name, startOf(known + 1))));
        if (knownCallers().allMatch(caller -> upToOf(caller).isEmpty())) {
            // A shard that was restored empty also lacks the orders that it inherited.
            survey.ancestors().forEach(name -> onlyListed.add(new Caller(survey.region(), name, Optional.empty())));
        }
        Run.<Map.Entry<Fence, Caller>, Caller>inTurn(
                callers,
                (each, installed) -> install(
                        each.getValue(),
                        each.getKey(),
                        survey.of(each.getValue().name).map(CallerFence::fence),
                        installed),
                fenced -> next.accept(
                        Stream.concat(fenced.stream(), onlyListed.stream()).toList()));
    }

    /**
     * A name with the number of another adapter's region is left from an earlier order of the list. It gets a fence that nobody calls
     * under, so that this adapter refuses a node that still goes by that order.
     */
    private Fence fenceFor(String name, Region region) {
        Fence fence = run.store.fence().fence();
        return name.equals(CallerNames.at(region, name)) ? fence : new Fence(fence.timeline(), 0, fence.random());
    }

    /** Whether the name is that of another region which leads to the same adapter. It is fenced in that region's turn. */
    private static boolean isOfATwinRegion(String name, Survey survey, List<Survey> all) {
        return all.stream()
                .anyMatch(other -> !other.equals(survey)
                        && name.equals(CallerNames.at(other.region(), name))
                        && other.isOfSameAdapterAs(survey));
    }

    /** A region that has lost its fences still has the calls of a forgotten child, whose name any other region can give. */
    private List<String> namesAt(Survey survey, List<Survey> all) {
        CallerNames names = run.store.fence().names();
        return Stream.concat(
                        survey.names().stream(),
                        all.stream()
                                .flatMap(other -> other.fences().stream())
                                .filter(held -> names.shardOf(held.caller())
                                        != names.range().root())
                                .map(held -> CallerNames.at(survey.region(), held.caller())))
                .toList();
    }

    /**
     * Whether an ancestor with this fence calls for this shard's buckets. It does if it revoked the shard's first fence, or took the shard's
     * names in its latest recovery, which puts one fence on all of them. After any other recovery it has only its own buckets to serve.
     */
    private boolean hasTheBuckets(Fence ancestor, Survey survey) {
        Optional<Fence> revoked = birthAt(survey.region()).map(birth -> ChildFence.revoked(birth.fence()));
        return survey.fences().stream()
                .map(CallerFence::fence)
                .filter(held -> held.timeline() > knownTimeline(survey.region()) || revoked.equals(Optional.of(held)))
                .anyMatch(ancestor::sharesRecoveryWith);
    }

    /** Below every position of this timeline. */
    private static Optional<Position> startOf(int timeline) {
        return Optional.of(new Position(new Fence(timeline, 0, 0), 0, 0)).filter(_ -> timeline > 0);
    }

    private void install(Caller caller, Fence fence, Optional<Fence> current, Consumer<Caller> next) {
        Witness.Installation request = new Witness.Installation(
                caller.name, fence, current.stream().toList(), current.isEmpty(), Optional.of(Position.HIGHEST));
        caller.region.witness().install(request, run.whileLive(answer -> {
            switch (answer) {
                case Witness.Installed _ -> {
                    run.waitFor("");
                    next.accept(caller);
                }
                case Witness.Refused _ -> run.startOver("the fence at " + caller.region.name() + " has just changed");
                case Witness.Failed(String error) -> {
                    run.waitFor(caller.region.name() + " has not taken the new fence: " + error);
                    run.after(Run.RETRY, () -> install(caller, fence, current, next));
                }
            }
        }));
    }

    /** Among the callers of the same group. Positions of different groups can't be compared. */
    private Optional<Position> lowestUpTo(String caller) {
        String group = caller.substring(0, caller.lastIndexOf('/') + 1);
        return lowestUpTo(knownCallers().filter(each -> each.getName().startsWith(group)));
    }

    private static Optional<Position> lowestUpTo(Stream<RecoveryReply.Caller> callers) {
        return callers.flatMap(each -> upToOf(each).stream()).min(Position::compareTo);
    }

    private Stream<RecoveryReply.Caller> knownCallers() {
        return groups.stream()
                .flatMap(group -> Stream.concat(group.getCallersList().stream(), group.getLeftList().stream()));
    }

    private static Optional<Position> upToOf(RecoveryReply.Caller caller) {
        return Optional.of(caller.getUpTo()).filter(text -> !text.isEmpty()).map(Position::parse);
    }

    /** Each with its group's fence. */
    private static Stream<Map.Entry<Fence, RecoveryReply.Caller>> callersAt(Region region, List<RecoveryReply> groups) {
        return groups.stream()
                .flatMap(group -> group.getCallersList().stream()
                        .filter(caller -> caller.getRegion().equals(region.name()))
                        .map(caller -> Map.entry(Fence.parse(group.getFence()), caller)));
    }
}
