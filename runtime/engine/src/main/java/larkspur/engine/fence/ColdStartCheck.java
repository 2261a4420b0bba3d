package larkspur.engine.fence;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.platform.Loop;

/**
 * Keeps a group from serving after a cold start, until its witnesses have shown that its data is the latest and that no other copy of it runs.
 * It goes through three steps, and changes nothing at any witness before the last, so a copy that fails one has shut nobody out:
 *
 * <ol>
 *   <li>Each region shows no later position, and a lease that has run out.
 *   <li>The backup's store shows no later history. A copy that reaches no provider has had the length of a lease to write there.
 *   <li>Each region takes the group's new fence.
 * </ol>
 *
 * <p>A witness that the group had recorded as {@linkplain Absences absent} is asked too, but is not waited for if it is still silent. The
 * rules are checked in tests/models/lease.pml.
 */
final class ColdStartCheck implements StartCheck {
    /** How long an absent witness that neither answers nor fails is waited for. */
    static final Duration PATIENCE = Duration.ofSeconds(2);

    /** How long the check takes at most while every witness answers, with slack. */
    static final Duration USUAL_LENGTH = RegionLeases.LENGTH.multipliedBy(2);

    private static final Duration BETWEEN_READS_OF_THE_STORE = Duration.ofSeconds(1);

    private enum Step {
        LEASES,
        STORE,
        FENCES,
        OVER
    }

    private final GroupFence group;
    private final Loop loop;
    private final List<String> absent;
    private final Runnable onPassed;
    private final long beganNanos;
    private final Map<RegionFence, LeaseProbe> probes = new LinkedHashMap<>();
    private Step step = Step.LEASES;
    private long stepBeganNanos;
    private boolean storeHasAnswered;
    private boolean storeHasFailed;

    ColdStartCheck(GroupFence group, Loop loop, List<String> absent, Runnable onPassed) {
        this.group = group;
        this.loop = loop;
        this.absent = absent;
        this.onPassed = onPassed;
        this.beganNanos = loop.nanoTime();
        this.stepBeganNanos = beganNanos;
    }

    @Override
    public void start() {
        for (RegionFence region : group.regions()) {
            if (!region.isHeld()) {
                probes.put(region, region.probe(group::changed));
            }
        }
        probes.values().forEach(LeaseProbe::start);
        enter(Step.LEASES);
    }

    @Override
    public void stop() {
        step = Step.OVER;
        probes.values().forEach(LeaseProbe::stop);
    }

    @Override
    public boolean hasFoundARunningCopy() {
        return step == Step.LEASES
                && probes.values().stream().anyMatch(probe -> probe.finding() == LeaseProbe.Finding.RENEWED);
    }

    @Override
    public boolean isOnTime() {
        return obstacle().isEmpty() && loop.nanoTime() - beganNanos < USUAL_LENGTH.toNanos();
    }

    @Override
    public String waitsFor() {
        return obstacle().orElseGet(() -> switch (step) {
            case LEASES ->
                awaitedProbes().stream()
                        .filter(each -> !each.getValue().hasBeenAnswered())
                        .findFirst()
                        .map(each -> nameOf(each.getKey()) + " has not answered yet")
                        .orElse("its lease from before the start has yet to run out");
            case STORE -> "the backup's store has not answered yet";
            case FENCES, OVER -> firstAwaited(awaitedFences());
        });
    }

    private Optional<String> obstacle() {
        return switch (step) {
            case LEASES ->
                awaitedProbes().stream()
                        .flatMap(each -> obstacleAt(nameOf(each.getKey()), each.getValue()).stream())
                        .findFirst();
            case STORE -> Optional.of("the backup's store can't be read").filter(_ -> storeHasFailed);
            case FENCES, OVER -> firstFailure(awaitedFences());
        };
    }

    static String firstAwaited(List<RegionFence> awaited) {
        return awaited.stream()
                .findFirst()
                .map(RegionFence::error)
                .orElse("the shard's other services have not answered yet");
    }

    static Optional<String> firstFailure(List<RegionFence> awaited) {
        return awaited.stream()
                .filter(region -> region.lastFailed().isPresent())
                .findFirst()
                .map(region -> nameOf(region) + " does not take its fence: " + region.error());
    }

    private static Optional<String> obstacleAt(String region, LeaseProbe probe) {
        return switch (probe.finding()) {
            case RENEWED -> Optional.of("another copy of the cluster is running, and holds its lease at " + region);
            case SILENT -> Optional.of(region + " can't say whether its data is the latest: " + probe.error());
            case PENDING, RUN_OUT -> Optional.empty();
        };
    }

    @Override
    public void review() {
        switch (step) {
            case LEASES -> {
                if (awaitedProbes().isEmpty()) {
                    enter(Step.STORE);
                    readStore();
                }
            }
            case STORE -> {
                if (storeHasAnswered || (mayBeLeftOut(BackupWitness.NAME) && (storeHasFailed || isOutOfPatience()))) {
                    askForFences();
                }
            }
            case FENCES -> {
                // A group that calls no provider has no witnesses of its own below the lease's cluster version.
                if (awaitedFences().isEmpty() && (!group.regions().isEmpty() || group.haveSiblingsTheirFences())) {
                    stop();
                    onPassed.run();
                }
            }
            case OVER -> {}
        }
    }

    private void enter(Step next) {
        step = next;
        stepBeganNanos = loop.nanoTime();
        loop.execute(this::review);
        loop.schedule(PATIENCE, this::review);
    }

    private boolean mayBeLeftOut(String witness) {
        return absent.contains(witness);
    }

    private boolean isOutOfPatience() {
        return loop.nanoTime() - stepBeganNanos >= PATIENCE.toNanos();
    }

    private List<Map.Entry<RegionFence, LeaseProbe>> awaitedProbes() {
        return probes.entrySet().stream()
                .filter(each -> each.getValue().finding() != LeaseProbe.Finding.RUN_OUT)
                .filter(each -> !(mayBeLeftOut(nameOf(each.getKey())) && isSilent(each.getValue())))
                .toList();
    }

    private boolean isSilent(LeaseProbe probe) {
        return probe.finding() == LeaseProbe.Finding.SILENT || (!probe.hasBeenAnswered() && isOutOfPatience());
    }

    private void readStore() {
        if (step == Step.STORE) {
            group.backup().compare(answered -> {
                storeHasAnswered = answered;
                storeHasFailed = !answered;
                if (!answered) {
                    loop.schedule(BETWEEN_READS_OF_THE_STORE, this::readStore);
                }
                review();
            });
        }
    }

    private void askForFences() {
        probes.values().forEach(LeaseProbe::stop);
        enter(Step.FENCES);
        group.regions().stream().filter(region -> !region.isHeld()).forEach(RegionFence::ask);
    }

    private List<RegionFence> awaitedFences() {
        return group.regions().stream()
                .filter(region -> !region.isHeld() && !isLeftOut(region))
                .toList();
    }

    /** One that has just been waited for in vain is not waited for again. */
    private boolean isLeftOut(RegionFence region) {
        LeaseProbe probe = probes.get(region);
        return mayBeLeftOut(nameOf(region))
                && (region.lastFailed().isPresent()
                        || isOutOfPatience()
                        || (probe != null && probe.finding() != LeaseProbe.Finding.RUN_OUT));
    }

    private static String nameOf(RegionFence region) {
        return region.region().name();
    }
}
