package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.backup.Restore;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.v1.Setting;
import larkspur.engine.fence.Lineage;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.CallerFence;
import larkspur.engine.recovery.OutsideRecords;
import larkspur.platform.Loop;
import larkspur.spi.Fence;
import larkspur.spi.Position;

/**
 * Leaves a digest of each changed setting at the providers' adapters, so that a recovery can tell a restored value from the latest one. A
 * mark is the fence of a caller that never calls, which every adapter keeps for good. It holds the setting's revision in place of a
 * timeline, and the digest in place of the random bits. See journal/settings-through-a-restore.md.
 *
 * @param regions of both providers
 */
record SettingMarks(Loop loop, Lineage lineage, LiveSettings live, Directory directory, List<Witness> regions) {
    /** For each request. A change waits for two in turn. */
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Duration RETRY = Duration.ofSeconds(5);

    /** A restored cluster has a new id, so its settings keep the name under which the marks were left. */
    static String lineageOf(ClusterMap map, Lineage own) {
        Setting kept = map.settings().getByNameMap().get(Restore.LINEAGE_OF_SETTINGS);
        return kept == null ? own.id() : kept.getValue().toStringUtf8();
    }

    /** A restore does not bring the others back. */
    private static boolean isRestored(ClusterOption option) {
        return !FormerBackup.OPTIONS.contains(option) && !ClusterOption.PROVIDER_LISTS.contains(option);
    }

    /** Marks these settings' present values at every region, for as long as that takes. It says after the first round whether any region has them. */
    void mark(Set<ClusterOption> changed, Consumer<Boolean> then) {
        List<ClusterOption> options =
                changed.stream().filter(SettingMarks::isRestored).sorted().toList();
        if (options.isEmpty()) {
            then.accept(true);
            return;
        }
        List<Boolean> outcomes = new ArrayList<>();
        for (Witness region : regions) {
            keepMarking(region, options, marked -> {
                boolean answered = outcomes.contains(true);
                outcomes.add(marked);
                if (!answered && (marked || outcomes.size() == regions.size())) {
                    then.accept(marked);
                }
            });
        }
    }

    private void keepMarking(Witness region, List<ClusterOption> options, Consumer<Boolean> afterFirstTry) {
        markOnce(region, options, marked -> {
            if (!marked) {
                loop.schedule(RETRY, () -> keepMarking(region, options, _ -> {}));
            }
            afterFirstTry.accept(marked);
        });
    }

    /** The values are read after the marks that they replace, so a later change's mark is never replaced by an earlier value. */
    private void markOnce(Witness region, List<ClusterOption> options, Consumer<Boolean> then) {
        region.fences(prefix(), answer -> {
            if (answer instanceof Witness.Fences marks) {
                directory.refresh(current -> {
                    if (current) {
                        install(region, options, marks.fences(), then);
                    } else {
                        then.accept(false);
                    }
                });
            } else {
                then.accept(false);
            }
        });
    }

    private void install(Witness region, List<ClusterOption> options, List<CallerFence> marks, Consumer<Boolean> then) {
        List<Boolean> installed = new ArrayList<>();
        for (ClusterOption option : options) {
            Optional<Fence> former = markOf(option, marks);
            Fence mark =
                    new Fence(live.revisionOf(option), former.map(Fence::starts).orElse(0) + 1, digestOf(option));
            region.install(
                    new Witness.Installation(
                            callerOf(option),
                            mark,
                            former.stream().toList(),
                            former.isEmpty(),
                            Optional.of(Position.HIGHEST)),
                    answer -> {
                        installed.add(answer instanceof Witness.Installed);
                        if (installed.size() == options.size()) {
                            then.accept(!installed.contains(false));
                        }
                    });
        }
    }

    /**
     * Names the settings whose mark differs at any region. A region that has missed a change may so name a setting that is
     * up to date, which costs the operator one command.
     */
    void findOutdated(Consumer<OutsideRecords.Answer<String>> then) {
        findOutdated(0, EnumSet.noneOf(ClusterOption.class), then);
    }

    private void findOutdated(int region, Set<ClusterOption> found, Consumer<OutsideRecords.Answer<String>> then) {
        if (region == regions.size()) {
            then.accept(new OutsideRecords.Found<>(
                    found.stream().map(SettingMarks::nameOf).toList()));
            return;
        }
        regions.get(region).fences(prefix(), answer -> {
            switch (answer) {
                case Witness.Fences marks -> {
                    Stream.of(ClusterOption.values())
                            .filter(option -> markOf(option, marks.fences())
                                    .filter(mark -> mark.random() != digestOf(option))
                                    .isPresent())
                            .forEach(found::add);
                    findOutdated(region + 1, found, then);
                }
                case Witness.Failed(String error) ->
                    then.accept(new OutsideRecords.Failed<>(
                            "a provider does not say which settings were changed: " + error));
            }
        });
    }

    /**
     * Call it at the node's start. Old folders may have a key that was replaced since, and the node then takes it from nobody. On folders
     * that are known to be restored it takes no key until each region has answered or failed once.
     *
     * @param reachable whether the node sends anything to the providers yet
     */
    void watchKeys(BooleanSupplier reachable) {
        // A folder that knows no cluster has no old key either.
        AtomicBoolean due = new AtomicBoolean(directory.clusterMap().hasCluster());
        live.follow(() -> {
            if (reachable.getAsBoolean() && due.getAndSet(false)) {
                askEachRegion();
            }
        });
    }

    private void askEachRegion() {
        live.withholdKeys(
                directory.wasMarked() || directory.clusterMap().settings().containsByName(Restore.LINEAGE_OF_SETTINGS));
        AtomicInteger awaited = new AtomicInteger(regions.size());
        regions.forEach(region -> watchKeys(region, () -> {
            if (awaited.decrementAndGet() == 0) {
                live.withholdKeys(false);
            }
        }));
    }

    /** It asks until the region has answered, and again for as long as that region knows of a later key. */
    private void watchKeys(Witness region, Runnable afterFirstTry) {
        region.fences(prefix(), answer -> {
            boolean settled = false;
            if (answer instanceof Witness.Fences marks) {
                Set<ClusterOption> replaced = ClusterOption.API_KEYS.stream()
                        .filter(option -> markOf(option, marks.fences())
                                .filter(mark ->
                                        mark.timeline() > live.revisionOf(option) && mark.random() != digestOf(option))
                                .isPresent())
                        .collect(Collectors.toSet());
                live.distrust(region, replaced);
                settled = replaced.isEmpty();
            }
            afterFirstTry.run();
            if (!settled) {
                loop.schedule(RETRY, () -> watchKeys(region, () -> {}));
            }
        });
    }

    private Optional<Fence> markOf(ClusterOption option, List<CallerFence> marks) {
        return marks.stream()
                .filter(mark -> mark.caller().equals(callerOf(option)))
                .map(CallerFence::fence)
                .findAny();
    }

    private String prefix() {
        return lineageOf(directory.clusterMap(), lineage) + "/settings/";
    }

    private String callerOf(ClusterOption option) {
        return prefix() + nameOf(option);
    }

    private static String nameOf(ClusterOption option) {
        return option.flag.substring("--".length());
    }

    private long digestOf(ClusterOption option) {
        try {
            byte[] text = (callerOf(option) + "=" + live.text(option)).getBytes(UTF_8);
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
