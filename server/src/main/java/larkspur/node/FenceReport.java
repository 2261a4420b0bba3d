package larkspur.node;

import larkspur.api.v1.NodeReport;
import larkspur.engine.Saga;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.RegionFence;
import larkspur.engine.gate.Gate;
import larkspur.replication.GroupId;
import larkspur.spi.Fence;
import larkspur.spi.Position;

/** Adds to a node's report what the groups that it leads know of their fences. */
record FenceReport(Saga saga) {
    /** Stands among a provider's operations that are down, since no call tells the gate of a wait for a fence. */
    private static final String FENCE = "fence";

    void addTo(NodeReport.Builder report) {
        for (NodeReport.Replica.Builder replica : report.getReplicasBuilderList()) {
            GroupId group = new GroupId(replica.getService(), replica.getShard());
            saga.fenceOf(group)
                    .ifPresent(fence -> describe(
                            group,
                            fence,
                            replica.setComparing(saga.isComparing(group) || fence.isAboutToServe()),
                            report));
        }
    }

    private void describe(
            GroupId group, GroupFence fence, NodeReport.Replica.Builder replica, NodeReport.Builder report) {
        replica.setClosedReason(fence.closedReason())
                .setWaitsFor(fence.isAboutToServe() ? "" : fence.waitsFor())
                .setRecovering(fence.state() == GroupFence.State.RECOVERING)
                .setTimeline(fence.fence().timeline());
        for (RegionFence region : fence.regions()) {
            if (fence.isServing() && !region.isHeld()) {
                replica.addAwaitedFences(region.region().name());
                if (region.awaitedFor().compareTo(Gate.DOWN_AFTER) >= 0) {
                    showDown(region.region().provider(), report);
                }
            }
            NodeReport.RegionProof.Builder proof = addProof(fence, region, report);
            // A recovery has dealt with whatever the adapter lost before it.
            saga.answeredPositionOf(group, region.caller())
                    .filter(position -> Position.parse(position).fence().timeline()
                            == fence.fence().timeline())
                    .ifPresent(position -> proof.putAnswered(region.caller(), position));
            if (region.hasLostFence()) {
                replica.addLostFences(region.region().name());
            }
        }
    }

    /** One group speaks for the node at each region, and one that has a fence there goes first. */
    private static NodeReport.RegionProof.Builder addProof(
            GroupFence group, RegionFence region, NodeReport.Builder report) {
        String name = region.region().name();
        NodeReport.RegionProof.Builder proof = report.getRegionProofsBuilderList().stream()
                .filter(each -> each.getRegion().equals(name))
                .findAny()
                .orElseGet(report::addRegionProofsBuilder);
        if (proof.getFence().isEmpty()) {
            proof.setRegion(name)
                    .setCaller(region.caller())
                    .setAdapter(group.adapters().getOrDefault(name, ""))
                    .setFence(region.lastTaken().map(Fence::text).orElse(""));
        }
        return proof;
    }

    private static void showDown(String provider, NodeReport.Builder report) {
        report.getGatesBuilderList().stream()
                .filter(gate -> gate.getProvider().equals(provider))
                .filter(gate -> !gate.getDownOperationsList().contains(FENCE))
                .forEach(gate -> gate.addDownOperations(FENCE));
    }
}
