package larkspur.node;

import larkspur.directory.ClusterVersion;
import larkspur.directory.v1.News;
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

    /** Takes what a running node has just said. */
    static void requireBeside(JoinResponse member) {
        if (!member.hasRelease()) {
            // No WrongFolder, so that a service manager tries again once the others have been stopped.
            throw new IllegalStateException(
                    "Another node runs release %s, which can't work with %s. Stop all nodes, and upgrade them together"
                            .formatted(Releases.describe(member.getRelease()), Releases.CURRENT.getName()));
        }
        requireFor("The cluster", member.getMap());
    }
}
