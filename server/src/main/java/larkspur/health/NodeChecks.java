package larkspur.health;

import java.time.Duration;
import java.util.List;
import larkspur.api.v1.NodeReport;
import larkspur.archive.Archive;
import larkspur.directory.Directory;
import larkspur.platform.PeriodicJobs;

/** What a node judges of its own {@link NodeReport}: its replicas, its gates, and its part in the backup and the archive. */
public final class NodeChecks {
    private static final Duration BACKUP_LATE = Duration.ofSeconds(30);

    private NodeChecks() {}

    static void judge(NodeReport report, Findings findings) {
        judgeReadiness(report, findings);
        report.getReplicasList().forEach(replica -> judgeReplica(replica, findings));
        if (report.getDamagedSealedBytes() > 0) {
            findings.raise(Alarm.REPLICA_DAMAGED, "Damaged sealed files of {count} MiB wait for a peer's copy.")
                    .setSubject("sealed")
                    .setCount(Math.ceilDiv(report.getDamagedSealedBytes(), 1 << 20))
                    .setDetail("Only requests that need them get 503. The node's log names them. Stop no other node.");
        }
        report.getGatesList().forEach(gate -> judgeGate(gate, findings));
        judgeBackup(report.getBackup(), findings);
        if (!report.getRequestFailure().isEmpty()) {
            findings.raise(
                            Alarm.REQUEST_FAILED,
                            "A node has failed to read or answer a request in the last ten minutes.")
                    .setDetail(report.getRequestFailure());
        }
        if (!report.getArchiveTrouble().isEmpty()) {
            findings.raise(Alarm.ARCHIVE_FAILING, "The archive has failed in the last minute.")
                    .setDetail(report.getArchiveTrouble());
        }
    }

    public static void judgeArchive(Archive.Delays delays, Findings findings) {
        if (delays.held()) {
            findings.raise(
                            Alarm.ARCHIVE_HELD,
                            "Nothing is archived, since one lost file of the archive would lose orders.")
                    .setDetail(
                            "Turn the backup on, which then keeps a second copy of each file. Or, if the archive's store keeps"
                                    + " copies of its own, run `larkspur settings archive-keeps-copies=true`.");
        }
        if (delays.uncopiedFiles() > 0) {
            findings.raise(Alarm.ARCHIVE_LACKS_COPIES, "The archive has no readable second copy of {count file}.")
                    .setCount(delays.uncopiedFiles())
                    .setDetail(
                            "The nodes' logs name the files. Keep any place that the backup has left, and any former secret.");
        } else if (delays.singleCopies() > 0) {
            findings.raise(Alarm.ARCHIVE_LACKS_COPIES, "The archive has only one copy of at least {count file} so far.")
                    .setCount(delays.singleCopies())
                    .setDetail("They are being copied.");
        } else if (delays.unsureOfCopies()) {
            findings.raise(Alarm.ARCHIVE_LACKS_COPIES, "Some of the archive's files may have only one copy.")
                    .setDetail("The nodes are comparing the archive with the backup's store, and copy what it lacks.");
        }
        if (!delays.overdue().isZero()) {
            findings.raise(Alarm.ARCHIVE_LATE, "Archiving is late: a shard has not been swept whole for {age}.")
                    .setAgeMillis(delays.overdue().toMillis());
        }
    }

    public static void judgeJobs(PeriodicJobs jobs, Findings findings) {
        jobs.late()
                .forEach(job -> findings.raise(Alarm.JOB_LATE, "For {age}, " + job.name() + " has not succeeded.")
                        .setSubject(job.name())
                        .setAgeMillis(job.age().toMillis())
                        .setDetail(job.error().isEmpty() ? "" : "At its last attempt: " + job.error() + "."));
    }

    /** Takes how long erased data may have stayed in this node's files, as a share of {@code erase-within}. */
    public static void judgePurge(double ageRatio, Findings findings) {
        findings.measure("purge_age_ratio", ageRatio);
        if (ageRatio > 1) {
            findings.raise(Alarm.ERASURE_LATE, "A node's files may hold erased data for longer than erase-within.")
                    .setSubject("node");
        }
    }

    private static void judgeReadiness(NodeReport report, Findings findings) {
        if (!report.getDoubt().isEmpty()) {
            findings.raise(Alarm.NODE_NOT_READY, "A node is not ready.")
                    .setSubject(distinguishing(report.getDoubt()))
                    .setDetail(report.getDoubt());
        }
        if (!report.getVersionMismatch().isEmpty()) {
            findings.raise(Alarm.RELEASE_MISMATCH, "A node's release does not fit the cluster.")
                    .setDetail(report.getVersionMismatch());
        }
    }

    /** One node's reason may be only the result of another's, so different ones are not merged. A metric's label must not give the words away. */
    private static String distinguishing(String reason) {
        return "reason " + Integer.toHexString(reason.replaceAll("[\\d, ]", "").hashCode());
    }

    private static void judgeReplica(NodeReport.Replica replica, Findings findings) {
        boolean ofDirectory = replica.getService().equals(Directory.GROUP.name());
        List<Integer> shards = ofDirectory ? List.of() : List.of(replica.getShard());
        if (replica.getDamaged()) {
            findings.raise(Alarm.REPLICA_DAMAGED, "Damaged rows were found in {count replica}.")
                    .setCount(1)
                    .addAllShards(shards)
                    .setDetail(
                            "It needs a peer's copy and room for it, and the node's log says which is missing. Stop no other node.");
        } else if (!replica.getReady() && !replica.hasLeader() && replica.getWaitingForCount() > 0) {
            findings.raise(Alarm.REPLICA_NOT_READY, "Peers must answer before {count replica} can take part.")
                    .setSubject("waiting")
                    .setCount(1)
                    .addAllShards(shards)
                    .setDetail("It waits for nodes " + replica.getWaitingForList()
                            + ". Start them, and stop no other node.");
        } else if (!replica.getReady()) {
            findings.raise(Alarm.REPLICA_NOT_READY, "{count replica} must still catch up.")
                    .setSubject("catching up")
                    .setCount(1)
                    .addAllShards(shards)
                    .setDetail("Stop no other node.");
        } else if (!replica.hasLeader() && !replica.getLedLately()) {
            findings.raise(Alarm.NO_LEADER, "No leader is known to {count replica}.")
                    .setCount(1)
                    .addAllShards(shards);
        }
    }

    private static void judgeGate(NodeReport.Gate gate, Findings findings) {
        if (gate.hasCallsPerSecond()) {
            findings.raise(
                            Alarm.PROVIDER_THROTTLES,
                            OperationRules.titleOf(gate.getProvider()) + " gets only so many calls.")
                    .setSubject(gate.getProvider())
                    .setProvider(gate.getProvider())
                    .setDetail("Calls are slowed after 429s or an outage.");
        }
    }

    private static void judgeBackup(NodeReport.Backup backup, Findings findings) {
        if (backup.getAbsentBytes() > 0) {
            findings.raise(Alarm.OLD_ORDERS_AWAY, "Nodes have yet to fetch {count} MiB of old orders.")
                    .setCount(Math.ceilDiv(backup.getAbsentBytes(), 1 << 20))
                    .setDetail(
                            backup.getAbsentTrouble().isEmpty()
                                    ? "Requests that need them get 503."
                                    : backup.getAbsentTrouble());
        }
        if (backup.getStore().isEmpty()) {
            findings.raise(
                    Alarm.NO_BACKUP,
                    "The cluster has no backup, so the nodes' disks have the only copies of its orders.");
            return;
        }
        findings.measure("backup_lag_ms", (double) backup.getLagMillis());
        if (backup.getLagMillis() > BACKUP_LATE.toMillis()) {
            findings.raise(Alarm.BACKUP_BEHIND, "The backup is {age} behind.")
                    .setAgeMillis(backup.getLagMillis())
                    .setDetail("A restore would lack the orders since then.");
        }
        if (backup.getGroupsWithoutBase() > 0) {
            findings.raise(Alarm.BACKUP_LACKS_BASE, "The backup has no current base of {count group} yet.")
                    .setCount(backup.getGroupsWithoutBase());
        }
        if (!backup.getTrouble().isEmpty()) {
            findings.raise(Alarm.BACKUP_FAILING, "The backup has failed in the last minute.")
                    .setDetail(backup.getTrouble());
        }
    }
}
