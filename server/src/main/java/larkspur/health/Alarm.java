package larkspur.health;

import static larkspur.api.v1.Finding.Severity.CRITICAL;
import static larkspur.api.v1.Finding.Severity.NOTICE;
import static larkspur.api.v1.Finding.Severity.WARNING;

import java.util.Locale;
import larkspur.api.v1.Finding;

/** The kinds of finding. Each has its usual severity, and the place in the manual that says what to do. Alerts select them by name, so never rename one. */
public enum Alarm {
    // What is not known.
    NODE_SILENT(CRITICAL, "runbook.md#node-down"),
    NO_REPORT(WARNING, "runbook.md#health-unknown"),
    GROUP_UNREPORTED(CRITICAL, "runbook.md#replica-not-ready"),
    PROVIDER_UNKNOWN(WARNING, "runbook.md#health-unknown"),
    NO_HEALTH_CHECK(NOTICE, "providers.md#health-checks"),
    MAP_OUTDATED(WARNING, "runbook.md#health-unknown"),
    CHECK_FAILED(WARNING, "runbook.md#health-unknown"),

    // Providers.
    PROVIDER_DOWN(CRITICAL, "runbook.md#provider-down"),
    PROVIDER_FAILING(CRITICAL, "runbook.md#provider-down"),
    PROVIDER_SLOW(WARNING, "runbook.md#slow-settling"),
    PROVIDER_THROTTLES(WARNING, "runbook.md#slow-settling"),
    ADAPTER_LACKS_ABILITY(CRITICAL, "providers.md#abilities"),
    FENCE_AWAITED(CRITICAL, "runbook.md#fence-missing"),
    FENCE_LOST(CRITICAL, "runbook.md#fence-missing"),

    // Work.
    ORDER_WAITING(CRITICAL, "runbook.md#slow-settling"),
    WORK_LATE(CRITICAL, "runbook.md#slow-settling"),
    JOB_LATE(WARNING, "runbook.md#job-late"),
    DEAD_LETTERS(CRITICAL, "runbook.md#stuck-orders"),
    REFUND_FAILED(WARNING, "runbook.md#refund-failed"),
    BACKLOG_FILLING(CRITICAL, "runbook.md#backlog-filling"),
    BACKLOG_FULL(CRITICAL, "runbook.md#backlog-filling"),
    WAITING_FULL(CRITICAL, "waits.md#many-waiting-orders"),

    // Shards and replicas.
    SHARD_CLOSED(CRITICAL, "runbook.md#shard-closed"),
    SHARD_WAITING(CRITICAL, "runbook.md#shard-waiting"),
    SHARD_SILENT(CRITICAL, "runbook.md#replica-not-ready"),
    NO_LEADER(CRITICAL, "runbook.md#replica-not-ready"),
    REPLICA_NOT_READY(WARNING, "runbook.md#replica-not-ready"),
    REPLICA_DAMAGED(CRITICAL, "lost-disks.md#rows-are-damaged"),
    COPY_MISSING(WARNING, "runbook.md#node-down"),
    COPIES_SHARE_MACHINE(WARNING, "cluster.md#placement"),

    // Nodes.
    NODE_NOT_READY(WARNING, "runbook.md#replica-not-ready"),
    RELEASE_MISMATCH(WARNING, "runbook.md#replica-not-ready"),
    SETTING_OUTDATED(CRITICAL, "restore.md#settings-and-keys"),
    NODE_STALLS(WARNING, "runbook.md#node-stalls"),
    SLOW_ACCEPTS(WARNING, "runbook.md#overload"),
    ORDERS_TURNED_AWAY(CRITICAL, "runbook.md#overload"),
    REQUEST_FAILED(WARNING, "runbook.md#request-failed"),
    MEMORY_FILLING(CRITICAL, "runbook.md#memory-filling"),
    DISK_FILLING(CRITICAL, "runbook.md#disk-filling"),
    STORAGE_FULL(CRITICAL, "runbook.md#disk-filling"),
    CERTIFICATE_EXPIRING(WARNING, "security.md#certificates"),

    // The backup.
    NO_BACKUP(NOTICE, "backup.md#turning-the-backup-on"),
    BACKUP_BEHIND(CRITICAL, "runbook.md#backup-behind"),
    BACKUP_LACKS_BASE(WARNING, "runbook.md#backup-behind"),
    BACKUP_FAILING(WARNING, "runbook.md#backup-behind"),
    OLD_ORDERS_AWAY(WARNING, "restore.md#opening-before-old-orders-are-back"),

    // The archive and erasure.
    ARCHIVE_FAILING(CRITICAL, "runbook.md#archive-failing"),
    ARCHIVE_MISSING(CRITICAL, "runbook.md#archive-failing"),
    ARCHIVE_HELD(WARNING, "archive.md#without-a-backup"),
    ARCHIVE_LATE(WARNING, "runbook.md#archive-failing"),
    ARCHIVE_LACKS_COPIES(WARNING, "archive.md#the-second-copy"),
    ERASURE_LATE(WARNING, "erasure.md#when-the-files-lose-it"),

    // The feed.
    FEED_BEHIND(CRITICAL, "runbook.md#feed-behind"),
    FEED_FAILING(WARNING, "runbook.md#feed-behind"),
    FEED_PARTLY_ON(CRITICAL, "runbook.md#feed-behind"),
    ;

    private final Finding.Severity severity;
    private final String runbook;

    Alarm(Finding.Severity severity, String runbook) {
        this.severity = severity;
        this.runbook = runbook;
    }

    public String kind() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String runbook() {
        return runbook;
    }

    Finding.Builder finding(String summary) {
        return Finding.newBuilder()
                .setKind(kind())
                .setSeverity(severity)
                .setRunbook(runbook)
                .setSummary(summary);
    }
}
