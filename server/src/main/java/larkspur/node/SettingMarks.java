package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
 * @param unmarked the settings that wait for each region's next retry
 */
record SettingMarks(
        Loop loop,
        Lineage lineage,
        LiveSettings live,
        Directory directory,
        List<Witness> regions,
        Map<Witness, Set<ClusterOption>> unmarked) {
    /** For each request. A change waits for two in turn. */
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Duration RETRY = Duration.ofSeconds(5);

    SettingMarks(Loop loop, Lineage lineage, LiveSettings live, Directory directory, List<Witness> regions) {
        this(loop, lineage, live, directory, regions, new HashMap<>());
    }

    /** A restored cluster has a new id, so its settings keep the name under which the marks were left. */
    static String lineageOf(ClusterMap map, Lineage own) {
        Setting kept = map.settings().getByNameMap().get(Restore.LINEAGE_OF_SETTINGS);
        return kept == null ? own.id() : kept.getValue().toStringUtf8();
    }

    /** A restore does not bring the others back. */
    private static boolean isRestored(ClusterOption option) {
        return !FormerBackup.OPTIONS.contains(option) && !ClusterOption.PROVIDER_LISTS.contains(option);
    }

    /**
     * Marks these settings' present values at every region, for as long as that takes. It says after the first round whether enough regions
     * have them. A recovery reads all regions, so one is enough for most settings. A starting node may reach only one, so keys need all.
     */
    void mark(Set<ClusterOption> changed, Consumer<Boolean> then) {
        List<ClusterOption> options =
                changed.stream().filter(SettingMarks::isRestored).sorted().toList();
        if (options.isEmpty()) {
            then.accept(true);
            return;
        }
        int needed = Collections.disjoint(options, ClusterOption.CREDENTIALS) ? 1 : regions.size();
        List<Boolean> outcomes = new ArrayList<>();
        for (Witness region : regions) {
            keepMarking(region, options, marked -> {
                outcomes.add(marked);
                int have = Collections.frequency(outcomes, true);
                if (marked && have == needed) {
                    then.accept(true);
                } else if (outcomes.size() == regions.size() && have < needed) {
                    then.accept(false);
                }
            });
        }
    }

    private void keepMarking(Witness region, List<ClusterOption> options, Consumer<Boolean> afterFirstTry) {
        markOnce(region, options, marked -> {
            if (!marked) {
                unmarked.computeIfAbsent(region, this::scheduleRetry).addAll(options);
            }
            afterFirstTry.accept(marked);
        });
    }

    /** Returns the settings of that retry, to which later changes add theirs. */
    private Set<ClusterOption> scheduleRetry(Witness region) {
        Set<ClusterOption> options = EnumSet.noneOf(ClusterOption.class);
        loop.schedule(RETRY, () -> {
            unmarked.remove(region);
            keepMarking(region, List.copyOf(options), _ -> {});
        });
        return options;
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
            // A restore takes the revision back, and folders from before that restore must still find this mark the
            // later one.
            int revision = Math.max(
                    live.revisionOf(option),
                    former.map(held -> held.timeline() + (held.random() == digestOf(option) ? 0 : 1))
                            .orElse(0));
            Fence mark = new Fence(revision, former.map(Fence::starts).orElse(0) + 1, digestOf(option));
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
     * Names the settings whose mark differs at any region. A region that has missed a change may so name a setting that is up to date, which
     * costs the operator one command. If there is none, it first gives the marks to regions that are new or have lost their fences.
     */
    void findOutdated(Consumer<OutsideRecords.Answer<String>> then) {
        readAll(new ArrayList<>(), then);
    }

    private void readAll(List<List<CallerFence>> held, Consumer<OutsideRecords.Answer<String>> then) {
        if (held.size() < regions.size()) {
            regions.get(held.size()).fences(prefix(), answer -> {
                switch (answer) {
                    case Witness.Fences marks -> {
                        held.add(marks.fences());
                        readAll(held, then);
                    }
                    case Witness.Failed(String error) ->
                        then.accept(new OutsideRecords.Failed<>(
                                "a provider does not say which settings were changed: " + error));
                }
            });
            return;
        }
        List<String> outdated = Stream.of(ClusterOption.values())
                .filter(option ->
                        held.stream().anyMatch(marks -> differing(option, marks).isPresent()))
                .map(SettingMarks::nameOf)
                .toList();
        if (outdated.isEmpty()) {
            fillIn(0, held, then);
        } else {
            then.accept(new OutsideRecords.Found<>(outdated));
        }
    }

    private void fillIn(int region, List<List<CallerFence>> held, Consumer<OutsideRecords.Answer<String>> then) {
        if (region == regions.size()) {
            then.accept(new OutsideRecords.Found<>(List.of()));
            return;
        }
        List<CallerFence> anywhere = held.stream().flatMap(List::stream).toList();
        Optional<CallerFence> lacking = anywhere.stream()
                .filter(mark ->
                        held.get(region).stream().noneMatch(own -> own.caller().equals(mark.caller())))
                .findFirst();
        if (lacking.isEmpty()) {
            fillIn(region + 1, held, then);
            return;
        }
        CallerFence mark = lacking.get();
        regions.get(region)
                .install(
                        new Witness.Installation(
                                mark.caller(), mark.fence(), List.of(), true, Optional.of(Position.HIGHEST)),
                        answer -> {
                            if (answer instanceof Witness.Failed(String error)) {
                                then.accept(new OutsideRecords.Failed<>(
                                        "a provider takes no record of the settings: " + error));
                                return;
                            }
                            // A refusal means that another shard's recovery, or a change, has left a mark meanwhile.
                            held.set(
                                    region,
                                    Stream.concat(held.get(region).stream(), Stream.of(mark))
                                            .toList());
                            fillIn(region, held, then);
                        });
    }

    /**
     * The settings that these marks show a later value of. A mark with a lower revision has missed a change, such as one under release 0.5.0.
     * The revisions of folders that are known to be restored may be of a history that was dropped, so they excuse nothing.
     */
    List<ClusterOption> laterIn(List<CallerFence> marks) {
        return Stream.of(ClusterOption.values())
                .filter(option -> differing(option, marks)
                        .filter(mark -> directory.wasMarked() || mark.timeline() >= live.revisionOf(option))
                        .isPresent())
                .toList();
    }

    private Optional<Fence> differing(ClusterOption option, List<CallerFence> marks) {
        return markOf(option, marks).filter(mark -> mark.random() != digestOf(option));
    }

    private Optional<Fence> markOf(ClusterOption option, List<CallerFence> marks) {
        return marks.stream()
                .filter(mark -> mark.caller().equals(callerOf(option)))
                .map(CallerFence::fence)
                .findAny();
    }

    String prefix() {
        return lineageOf(directory.clusterMap(), lineage) + "/settings/";
    }

    private String callerOf(ClusterOption option) {
        return prefix() + nameOf(option);
    }

    static String nameOf(ClusterOption option) {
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
