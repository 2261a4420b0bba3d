package larkspur.health;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import larkspur.api.v1.Finding;
import larkspur.api.v1.NodeReport;
import larkspur.engine.calls.OldestWork;
import larkspur.events.Operation;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Causes;
import larkspur.intake.v1.FeedBacklog;
import larkspur.intake.v1.Reply;

/** What a leader judges of its own group: its state, its outstanding work and, if it holds a shard's intake, that shard's backlog. */
public final class GroupChecks {
    /** A healthy order settles in about a second. This leaves room for one call that times out, and for its retry. */
    private static final Duration LATE = Duration.ofSeconds(15);

    /** Timeouts give way to new orders. */
    private static final Duration TIMER_LATE = Duration.ofMinutes(1);

    private static final Duration FEED_LATE = Duration.ofMinutes(1);

    private GroupChecks() {}

    static void judgeState(NodeReport.Replica leader, Findings findings) {
        if (!leader.getClosedReason().isEmpty()) {
            findings.raise(Alarm.SHARD_CLOSED, "A shard has closed, and its customers get 503.")
                    .setDetail("The cause: " + leader.getClosedReason() + ". "
                            + (leader.getRecovering()
                                    ? "A recovery has begun. `larkspur recover` follows it, and says if it needs an option."
                                    : "If a disk is not mounted or a second cluster runs, mend that first."
                                            + " If these folders are the ones to keep, run `larkspur recover`."));
        }
        if (!leader.getWaitsFor().isEmpty()) {
            findings.raise(
                            Alarm.SHARD_WAITING,
                            "A shard has served nothing since its nodes started, and its customers get 503.")
                    .setDetail("The cause: " + leader.getWaitsFor() + ".");
        }
        for (String region : leader.getLostFencesList()) {
            aboutRegion(region, findings.raise(Alarm.FENCE_LOST, region + " has lost the fence of {count group}."))
                    .setDetail(
                            "It gets no calls. Check its address. If its adapter has lost data, run `larkspur recover`.");
        }
        for (String region : leader.getAwaitedFencesList()) {
            if (!leader.getLostFencesList().contains(region)) {
                aboutRegion(
                                region,
                                findings.raise(
                                        Alarm.FENCE_AWAITED, region + " has not taken the fence of {count group} yet."))
                        .setDetail("Calls to it wait until it has, and so do bookings and captures.");
            }
        }
    }

    static void judgeWork(List<OldestWork> oldest, Findings findings) {
        for (OldestWork work : oldest) {
            String kind = (work.replayed() ? "replayed " : "") + work.kind();
            // A bank may take days over a refund, and nobody here can hurry it.
            boolean withTheBank = work.pending() && work.kind().equals(Operation.REFUND.word());
            findings.oldest(withTheBank ? "refund that the provider is working on" : kind, work.ageMillis());
            boolean ofTimer = work.kind().equals(OldestWork.TIMEOUT);
            if (!withTheBank && work.ageMillis() >= (ofTimer ? TIMER_LATE : LATE).toMillis()) {
                findings.raise(ofTimer ? Alarm.JOB_LATE : Alarm.WORK_LATE, "The oldest " + kind + " has waited {age}.")
                        .setSubject(kind)
                        .setSeverity(work.replayed() || ofTimer ? Finding.Severity.WARNING : Finding.Severity.CRITICAL)
                        .setAgeMillis(work.ageMillis())
                        .setDetail(work.error().isEmpty() ? "" : "At its last attempt: " + work.error() + ".");
            }
        }
    }

    static void judgeShard(
            Reply reading, NodeReport leader, Duration eraseWithin, boolean detached, Findings findings) {
        judgeBacklog(reading, findings);
        reading.getLetterCauses().getCausesList().forEach(cause -> judgeLetters(cause, findings));
        judgeFeed(reading.getFeedBacklog(), leader.getFeedTrouble(), findings);
        judgeArchive(reading, eraseWithin, detached, findings);
        if (reading.getRecentlyFailedRefunds() > 0) {
            findings.raise(
                            Alarm.REFUND_FAILED,
                            "The payment provider has lately turned down or sent back {count refund}.")
                    .setCount(reading.getRecentlyFailedRefunds())
                    .setDetail("The console lists under Refunds those that have not been made again since.");
        }
    }

    private static void judgeBacklog(Reply reading, Findings findings) {
        Backlog backlog = reading.getBacklog();
        if (backlog.getMoving() > 0) {
            findings.oldest("pending order", reading.getOldestPendingMillis());
        }
        if (reading.getOldestPendingMillis() >= LATE.toMillis()) {
            findings.raise(Alarm.ORDER_WAITING, "The oldest pending order has waited {age}.")
                    .setAgeMillis(reading.getOldestPendingMillis());
        }
        if (backlog.getShardsStorageFull() > 0) {
            findings.raise(Alarm.STORAGE_FULL, "New orders are refused with storage_full in {count shard}.")
                    .setCount(1)
                    .setDetail("That lasts until each of those shards' nodes has room on its disk.");
        }
        if (backlog.getShardsBacklogFull() > 0) {
            findings.raise(Alarm.BACKLOG_FULL, "New orders are refused with backlog_full in {count shard}.")
                    .setCount(1)
                    .setDetail("That lasts until orders have finished.");
        }
        // A limit of 0 turns waits off on purpose.
        if (reading.getWaitsFull() && backlog.getWaiting() > 0) {
            findings.raise(Alarm.WAITING_FULL, "New orders with waits are refused with waiting_full in {count shard}.")
                    .setCount(1)
                    .setDetail("That lasts until orders have left their waits, or waiting-limit is raised.");
        }
    }

    /** Only an operator moves a dead letter, and a hold may run out meanwhile. */
    private static void judgeLetters(Causes.Cause cause, Findings findings) {
        String reason = cause.getReason().name().toLowerCase(Locale.ROOT);
        Finding.Builder finding = findings.raise(
                        Alarm.DEAD_LETTERS, "An operator is needed for {count dead letter} (" + reason + ").")
                .setSubject(reason)
                .setCount(cause.getCount());
        if (cause.getReason() == Reason.PROCESSING_ERROR) {
            finding.setRunbook("runbook.md#poison");
        } else if (cause.getReason() == Reason.PROVIDER_REFUSED) {
            finding.setRunbook("runbook.md#capture-or-undo-refused");
        }
    }

    private static void judgeFeed(FeedBacklog feed, String trouble, Findings findings) {
        if (feed.getOn() && !trouble.isEmpty()) {
            findings.raise(Alarm.FEED_FAILING, "The feed can't send events.")
                    .setDetail("The cause: " + trouble + (trouble.endsWith(".") ? "" : "."));
        }
        if (feed.getEvents() > 0) {
            findings.oldest("event for the feed", feed.getLagMillis());
        }
        if (feed.getLagMillis() > FEED_LATE.toMillis()) {
            findings.raise(Alarm.FEED_BEHIND, "The feed is {age} behind, with {count event} to send.")
                    .setAgeMillis(feed.getLagMillis())
                    .setCount(feed.getEvents());
        }
    }

    private static void judgeArchive(Reply reading, Duration eraseWithin, boolean detached, Findings findings) {
        if (reading.getLacksArchive()) {
            findings.raise(Alarm.ARCHIVE_MISSING, "The archived orders of {count shard} can't be read.")
                    .setCount(1)
                    .setDetail(
                            detached
                                    ? "This copy was restored with --detached. Never give it the real archive."
                                    : "The settings name no archive. Run `larkspur settings archive=PLACE`.");
        }
        if (reading.hasOldestErasureMillis()) {
            findings.oldest("erasure", reading.getOldestErasureMillis());
            if (reading.getOldestErasureMillis() > eraseWithin.toMillis()) {
                findings.raise(
                                Alarm.ERASURE_LATE,
                                "An erasure has waited {age} to reach the archive, which is longer than erase-within.")
                        .setSubject("archive")
                        .setAgeMillis(reading.getOldestErasureMillis());
            }
        }
    }

    private static Finding.Builder aboutRegion(String region, Finding.Builder finding) {
        return finding.setSubject(region)
                .setProvider(region.replaceFirst("-r\\d+$", ""))
                .setCount(1);
    }
}
