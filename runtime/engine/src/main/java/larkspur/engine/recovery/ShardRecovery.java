package larkspur.engine.recovery;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.RecoveryReply;
import larkspur.engine.v1.RecoveryRequest;
import larkspur.spi.RecoveryRow;
import larkspur.spi.RecoveryRules;
import larkspur.spi.Transaction;
import larkspur.spi.v1.RecoveryReport;
import larkspur.spi.v1.RecoveryReport.Phase;
import larkspur.spi.v1.StoredRecovery;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's recovery, on the leader of the service that has the {@link RecoveryRules}.
 *
 * <pre>
 * on request:  fence ─▶ list ─▶ decide ─▶ open
 * at upgrade:           list ─▶ open ───▶ decide
 * </pre>
 *
 * The subjects that have yet to be decided are rows, and everything else is in memory. So the next leader starts over. An open shard
 * withholds the subjects that are undecided, and goes on deciding them.
 */
public final class ShardRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);

    /** Between two passes over subjects about which a provider gives no usable answer. */
    private static final Duration AFTER_UNUSABLE = Duration.ofSeconds(5);

    /** For so long a shard stays closed for keys that a provider fails to close. It outlasts a call's time-out, and {@code recover} outlasts it. */
    private static final Duration PATIENCE_WITH_KEYS = Duration.ofSeconds(30);

    private static final Set<Phase> STOPPED = Set.of(
            Phase.NEEDS_TAKE_OVER,
            Phase.NEEDS_FORGET_LOST_ORDERS,
            Phase.NEEDS_WHOLE_RESTORE,
            Phase.NEEDS_SETTINGS,
            Phase.NEEDS_KNOWN_ADAPTER,
            Phase.NEEDS_LATER_RELEASE,
            Phase.NEEDS_ACCEPT_LOSS);

    private final ServiceStore store;
    private final GroupFence fence;
    private final RecoveryRules rules;
    private final Supplier<Run> newRun;
    private final ReservationReview reservation = new ReservationReview();
    private @Nullable Run run;
    /** Whether the run is one that an operator has asked for. Any other gives way to such a request. */
    private boolean requested;

    /** @param others one store of each of the shard's other groups */
    public ShardRecovery(
            ServiceStore store,
            RecoveryRules rules,
            List<LedgerSource> providers,
            OutsideRecords records,
            List<StoreId> others,
            LeaderRouter router) {
        this.store = store;
        this.fence = store.fence();
        this.rules = rules;
        List<StoreId> groups =
                Stream.concat(others.stream(), Stream.of(store.id())).toList();
        this.newRun = () -> new Run(store, rules, providers, records, groups, router);
    }

    /** Call it before the shard serves a request. */
    public void start(boolean coldStart) {
        if (coldStart) {
            // The request may be in an old copy, and the cause of the closing may be a missing mount.
            RecoveryRow.change(store.rows(), row -> row.clearAsked());
            if (RecoveryRow.read(store.rows()).hasReport()) {
                show(Phase.CLOSED, "");
            }
        }
        if (fence.isUpgrading()) {
            store.attempt(rules::beginUpgrade);
            RecoveryRow.change(
                    store.rows(),
                    row -> row.setUpgrading(true)
                            .getReportBuilder()
                            .setTimeline(fence.fence().timeline()));
        }
        upkeep();
    }

    /** Call it several times a second. */
    public void upkeep() {
        StoredRecovery row = RecoveryRow.read(store.rows());
        // New orders get no further until an upgrade has taken the old work, so that goes first.
        boolean wanted = row.hasAsked() && !(fence.isOpen() && fence.isUpgrading());
        if (run != null && run.isLive() && (requested || (!wanted && fence.isOpen()))) {
            return;
        }
        if (run != null) {
            run.end();
            run = null;
        }
        requested = wanted;
        if (requested || row.getReport().getUndecided() > 0) {
            reservation.startOver();
        }
        Phase phase = row.getReport().getPhase();
        if (requested) {
            Run next = begin();
            new Fencing(next, fenced -> list(next, fenced)).start();
        } else if (!fence.isOpen() || fence.hasRunningCopy()) {
            if (!STOPPED.contains(phase)) {
                show(Phase.CLOSED, fence.isOpen() ? fence.waitsFor() : fence.closedReason());
            }
        } else if (fence.isUpgrading()) {
            upgrade(begin());
        } else if (row.getUpgrading() || row.getReport().getUndecided() > 0) {
            decideWhileOpen(begin());
        } else if (fence.reservedForVersion() > 0) {
            reservation.review(begin());
        } else {
            show(Phase.OPEN, "");
        }
    }

    public void take(RecoveryReply reply) {
        if (run != null) {
            run.take(reply);
        }
    }

    private Run begin() {
        run = newRun.get();
        return run;
    }

    private void show(Phase phase, String reason) {
        RecoveryReport report = RecoveryRow.read(store.rows()).getReport();
        if (report.getPhase() != phase || !report.getReason().equals(reason)) {
            RecoveryRow.change(
                    store.rows(), row -> row.getReportBuilder().setPhase(phase).setReason(reason));
        }
    }

    private void list(Run run, Fencing.Fenced fenced) {
        run.enter(Phase.LISTING);
        run.changeRow(row -> {
            // A run that starts over finds the orders that an earlier one has decided unchanged, so their counts stay.
            if (row.getUnfinishedSince() == 0) {
                row.setUnfinishedSince(fenced.timeline()).getReportBuilder().clearFindings();
            }
            row.setBackupEnd(fence.backupEnd())
                    .getReportBuilder()
                    .setTimeline(fenced.timeline())
                    .getFindingsBuilder()
                    .setEarlierRelease(fence.isUpgrading());
        });
        Listing listing = new Listing(run);
        listing.takeUnknownCalls(
                fenced.callers(),
                () -> listing.takeOwnWork(
                        group -> Fencing.isRecoveringIn(fenced.timeline(), group),
                        !fenced.listsSuffice()
                                || run.row().getReport().getFindings().getForgotLostOrders(),
                        () -> {
                            decideIfLossIsAccepted(run, fenced);
                        }));
    }

    /** A store that has gone back looks like the sound backup of an earlier time, and only the providers' calls show the difference. */
    private void decideIfLossIsAccepted(Run run, Fencing.Fenced fenced) {
        StoredRecovery row = run.row();
        long unexpected = row.getReport().getFindings().getLostUnexpectedly();
        if (unexpected > 0 && !row.getAsked().getAcceptLoss()) {
            run.finish(
                    Phase.NEEDS_ACCEPT_LOSS,
                    ("the backup ends at %s, and lacks orders (%d) that are not from its last seconds. So it lagged, or its store is an old"
                                    + " copy. Those orders would lose their baskets, and others that no provider heard of would be gone")
                            .formatted(Instant.ofEpochMilli(row.getBackupEnd().getEndMillis()), unexpected));
        } else {
            run.enter(Phase.DECIDING);
            decide(run, fenced, store.elapsedMillis());
        }
    }

    /** Has every subject decided. Since the given time the providers have answered all look-ups that close no key. */
    private void decide(Run run, Fencing.Fenced fenced, long upSinceMillis) {
        new Deciding(run, fenced.groups(), _ -> true, result -> {
                    switch (result) {
                        case ALL_DECIDED, SOME_UNUSABLE -> run.whenCommitted(() -> open(run, fenced));
                        case SOME_UNCLOSED -> {
                            if (store.elapsedMillis() - upSinceMillis < PATIENCE_WITH_KEYS.toMillis()) {
                                run.after(Run.RETRY, () -> decide(run, fenced, upSinceMillis));
                            } else {
                                run.whenCommitted(() -> open(run, fenced));
                            }
                        }
                        case SOME_UNANSWERED -> run.after(Run.RETRY, () -> decide(run, fenced, store.elapsedMillis()));
                        case CALLS_MISSING ->
                            run.finish(
                                    Phase.NEEDS_FORGET_LOST_ORDERS,
                                    "a provider knows of a lost order whose first call no provider lists, so a repeat of its key would be charged again."
                                            + " Check that payment-url leads to all of the cluster's calls");
                        case FENCED_OUT -> run.startOver("another copy of the shard has replaced its fence");
                    }
                })
                .advance();
    }

    private void open(Run run, Fencing.Fenced fenced) {
        run.write(
                tx -> opening(tx, fenced, Math.max(fenced.markedVersion(), run.shownVersion)),
                request -> open(run, request));
    }

    private RecoveryRequest.Builder opening(Transaction tx, Fencing.Fenced fenced, int versionOfCalls) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder()
                .setOpenIn(fenced.timeline())
                .putAllAdapters(fenced.adapters())
                .setMovedThrough(fenced.hasFormerRegions() ? rules.presentStamp(tx) : 0);
        if (versionOfCalls > tx.clusterVersion()) {
            request.setReservedForVersion(versionOfCalls).setReservedThrough(rules.lastStamp(tx));
        }
        if (RecoveryRow.read(tx).getRestartsStreams()) {
            rules.outageClocks(tx).forEach((service, clock) -> request.putOutageClocks(service, clock.toByteString()));
        }
        return request;
    }

    private void open(Run run, RecoveryRequest.Builder request) {
        openGroups(run, request, () -> {
            run.changeRow(row -> row.clearUnfinishedSince()
                    .clearDoubtsAll()
                    .clearBothMayLackCalls()
                    .clearRestartsStreams()
                    .clearResumed()
                    .clearMissedARecovery()
                    .clearBackupEnd()
                    .clearUpgrading());
            RecoveryReport report = run.row().getReport();
            LOG.info(
                    "Shard {} is recovered: {} unknown calls, {} orders decided, of which {} were lost, and {} undecided",
                    store.id().shard(),
                    report.getFindings().getCalls(),
                    report.getFindings().getOrders(),
                    report.getFindings().getLost(),
                    report.getUndecided());
            run.finish(
                    Phase.OPEN, report.getUndecided() == 0 ? ReservationReview.reason(fence, "") : report.getReason());
        });
    }

    /** This leader's group opens last, so that it is still closed if the run has to start over. */
    private void openGroups(Run run, RecoveryRequest.Builder request, Runnable then) {
        Run.<StoreId, Boolean>inTurn(
                run.groups,
                (group, next) -> run.ask(group, request, reply -> {
                    if (reply.getOpen() && !reply.getUpgrading()) {
                        next.accept(true);
                    } else {
                        run.startOver(group + " has changed its leader, or has closed");
                    }
                }),
                _ -> then.run());
    }

    private void upgrade(Run run) {
        run.enter(Phase.UPGRADING);
        new Listing(run)
                .takeOwnWork(
                        RecoveryReply::getOpen,
                        true,
                        () -> openGroups(
                                run,
                                RecoveryRequest.newBuilder()
                                        .setOpenIn(fence.fence().timeline()),
                                run::end));
    }

    private void decideWhileOpen(Run run) {
        run.changeRow(row -> row.getReportBuilder().setPhase(row.getUpgrading() ? Phase.UPGRADING : Phase.OPEN));
        run.askAll(
                RecoveryRequest.newBuilder(),
                groups -> new Deciding(run, groups, RecoveryReply.Caller::getHeld, result -> {
                            switch (result) {
                                case ALL_DECIDED -> finishUpgrade(run, Duration.ZERO);
                                case SOME_UNUSABLE, SOME_UNCLOSED -> finishUpgrade(run, AFTER_UNUSABLE);
                                case SOME_UNANSWERED, CALLS_MISSING, FENCED_OUT -> run.after(Run.RETRY, run::end);
                            }
                        })
                        .advance());
    }

    private void finishUpgrade(Run run, Duration pause) {
        if (run.row().getUpgrading()) {
            LOG.info(
                    "Shard {} has taken over the {} open orders of an earlier release",
                    store.id().shard(),
                    run.row().getReport().getFindings().getOrders());
            run.changeRow(row -> row.clearUpgrading());
        }
        run.after(pause, run::end);
    }
}
