package larkspur.node;

import larkspur.directory.ClusterVersion;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Settings;
import larkspur.node.v1.JoinResponse;
import larkspur.platform.Releases;

/** Stops a starting node whose release does not suit its cluster, before it has changed its folder or taken a seat. */
final class ReleaseCheck {
    private ReleaseCheck() {}

    static void requireFor(String subject, News map) {
        Releases.refusal(Releases.CURRENT, subject, ClusterVersion.in(map.getSettings()))
                .ifPresent(reason -> {
                    throw new WrongFolder(reason);
                });
    }

    /** Whether these are the settings of data that this release runs at a later version than it was stored at. */
    static boolean isTakenOver(Settings settings) {
        int stored = ClusterVersion.in(settings);
        return Releases.versionOfData(Releases.CURRENT, stored) != stored;
    }

    /** Takes what a running node has just said. */
    static void requireBeside(JoinResponse member) {
        if (!member.hasRelease()) {
            // No WrongFolder, so that a service manager tries again once the others have been stopped.
            throw new IllegalStateException(
                    "Another node runs release %s, which can't work with %s. Stop all nodes, and upgrade them together"
                            .formatted(Releases.describe(member.getRelease()), Releases.CURRENT.getName()));
        }
        int version = ClusterVersion.in(member.getMap().getSettings());
        if (isTakenOver(member.getMap().getSettings()) && Releases.speaks(member.getRelease(), version)) {
            int oldest = Releases.CURRENT.getOldestVersion();
            throw new IllegalStateException(
                    ("Another node runs release %s at cluster version %d, and release %s needs version %d."
                                    + " Start this node with a release that speaks both versions, and once all nodes run that,"
                                    + " run `larkspur settings cluster-version=%4$d`, which needs no stop. Or stop all nodes, and upgrade them together")
                            .formatted(
                                    Releases.describe(member.getRelease()),
                                    version,
                                    Releases.CURRENT.getName(),
                                    oldest));
        }
        requireFor("The cluster", member.getMap());
    }
}
