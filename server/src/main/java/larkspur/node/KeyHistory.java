package larkspur.node;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.directory.ClusterMap;
import larkspur.directory.v1.NodeOption;
import larkspur.directory.v1.Setting;
import larkspur.platform.ClusterSecret;

/**
 * Tells an option that is merely stale from one with a key that the cluster has never had. The second is a sign that the cluster's keys
 * aren't what its operator believes: a key was replaced in the files alone, or all folders were put back from before its replacement.
 */
public record KeyHistory(ClusterMap map, ClusterSecret secret) {
    /** Those of the API's keys for which these options have such a value. */
    public List<ClusterOption> unknownIn(ClusterSettings options) {
        return ClusterOption.API_KEYS.stream()
                .filter(option -> !explains(option, option.textIn(options)))
                .toList();
    }

    /**
     * Those, and the ones whose list has been edited while the cluster still has a list from before an edit, so that no later change is undone.
     *
     * @param beforeEdits the earlier options, each by flag
     */
    public Stream<ClusterOption> editsIn(ClusterSettings options, List<Map<String, String>> beforeEdits) {
        return ClusterOption.API_KEYS.stream().filter(option -> {
            String text = option.textIn(options);
            List<Set<String>> edited = beforeEdits.stream()
                    .map(earlier -> Set.copyOf(
                            List.of(earlier.getOrDefault(option.flag, "").split(FounderOptions.COMMA, -1))))
                    .filter(earlier -> !earlier.equals(Set.copyOf(ClusterOption.keysIn(text))))
                    .toList();
            return !explains(option, text)
                    || Stream.ofNullable(map.settings().getByNameMap().get(option.flag))
                            .flatMap(setting -> new SettingCodec(secret).decode(option, setting).stream())
                            .anyMatch(current -> edited.contains(Set.copyOf(ClusterOption.keysIn(current))));
        });
    }

    /** For folders that are known to be copies. There a list that merely lacks a key may also be from after the copy. */
    List<ClusterOption> unknownToCopyIn(ClusterSettings options) {
        return ClusterOption.API_KEYS.stream()
                .filter(option -> map.settings().containsByName(option.flag)
                        && !new SettingCodec(secret)
                                .isAmong(digestsOf(map, option.flag).toList(), option, option.textIn(options)))
                .toList();
    }

    /** The digests of every value that the setting is known to have had, or that a founder has been let in with. */
    static Stream<Long> digestsOf(ClusterMap map, String flag) {
        Setting setting = map.settings().getByNameOrDefault(flag, Setting.getDefaultInstance());
        return Stream.of(
                        Stream.of(setting.getDigest()),
                        setting.getReplacedDigestsList().stream(),
                        setting.getBackedUpDigestsList().stream(),
                        map.seats().stream()
                                .limit(map.founding().founders().size())
                                .flatMap(seat ->
                                        Stream.ofNullable(seat.getOptionsMap().get(flag)))
                                .map(NodeOption::getDigest))
                .flatMap(digests -> digests)
                .distinct();
    }

    private boolean explains(ClusterOption option, String text) {
        SettingCodec codec = new SettingCodec(secret);
        Set<Long> known = digestsOf(map, option.flag).collect(Collectors.toSet());
        // Nothing can be said against a setting that is missing or can't be opened.
        return codec.isAmong(known, option, text)
                || Stream.ofNullable(map.settings().getByNameMap().get(option.flag))
                        .flatMap(setting -> codec.decode(option, setting).stream())
                        .map(ClusterOption::keysIn)
                        .allMatch(current -> ClusterOption.keysIn(text).stream()
                                .allMatch(key -> current.contains(key) || codec.isAmong(known, option, key)));
    }
}
