package larkspur.directory;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.IntFunction;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;

/** The one setting that the directory reads itself. Only an operator raises it, since older {@link Releases} can't run afterwards. */
public final class ClusterVersion {
    public static final String NAME = "--cluster-version";

    private ClusterVersion() {}

    /** It is 0 until the directory first has a leader. */
    public static int in(Settings settings) {
        return (int)
                settings.getByNameOrDefault(NAME, Setting.getDefaultInstance()).getDigest();
    }

    public static Setting settingOf(long version) {
        return Setting.newBuilder()
                .setValue(ByteString.copyFromUtf8(Long.toString(version)))
                .setDigest(version)
                .build();
    }

    /**
     * Why the cluster can't be given this version. The reason begins with the setting's name.
     *
     * @param running a node's release, or nothing if the node is silent
     */
    public static Optional<String> objectionTo(
            Setting wanted, ClusterMap clusterMap, IntFunction<Optional<Release>> running) {
        long version = wanted.getDigest();
        if (version < in(clusterMap.settings())) {
            return Optional.of("%s is %d, and can't be lowered".formatted(NAME, in(clusterMap.settings())));
        }
        for (NodeRecord seat : clusterMap.seats()) {
            Optional<Release> release = running.apply(seat.getNode());
            if (release.isEmpty() && !clusterMap.hasLeft(seat.getNode())) {
                return Optional.of("%s can't be raised while node %d is silent. Start it, or drain it"
                        .formatted(NAME, seat.getNode()));
            }
            if (release.isPresent() && !Releases.speaks(release.get(), version)) {
                return Optional.of("%s can't be %d, since node %d runs release %s"
                        .formatted(NAME, version, seat.getNode(), Releases.describe(release.get())));
            }
        }
        return Optional.empty();
    }
}
