package larkspur.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import larkspur.directory.Directory;
import larkspur.intake.v1.AuditStep;
import larkspur.intake.v1.AuditVerdict;
import larkspur.intake.v1.AuditWanted;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.LimitReset;
import larkspur.intake.v1.LoanRepair;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.ShardLimit;
import larkspur.intake.v1.Shortage;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Audits the backlog limit for the shards that this node leads, as {@link larkspur.intake.backlog.LimitAudit} describes. It keeps nothing
 * that matters: a shard goes on calling for its audit, under any leader, until one has passed.
 *
 * <p>The shards answer at different moments, which is enough. A shard that has stored the limit and is out of debt stays so, since it takes
 * no order and makes no loan beyond its allowance.
 */
final class BacklogAuditor {
    private static final Duration LEAST_PAUSE = Duration.ofMillis(100);

    /** Every node may be auditing while a backlog drains, so this bounds the questions that each node sends and gets. */
    private static final Duration PAUSE_PER_SHARD = Duration.ofMillis(2);

    private final Loop loop;
    private final Directory directory;
    private final LiveSettings live;
    /** The calls since the last round began. A round counts only for those that came before it. */
    private final Map<Integer, AuditWanted> calls = new TreeMap<>();

    private @Nullable BacklogSurvey survey;
    private boolean auditing;
    private boolean askingDirectory;

    BacklogAuditor(Loop loop, Directory directory, LiveSettings live) {
        this.loop = loop;
        this.directory = directory;
        this.live = live;
    }

    void askThrough(BacklogSurvey survey) {
        this.survey = survey;
    }

    void hear(Shortage shortage) {
        if (shortage.hasAudit()) {
            loop.execute(() -> hear(shortage.getShard(), shortage.getAudit()));
        }
    }

    private void hear(int shard, AuditWanted call) {
        if (call.getNodeIsBehind()) {
            catchUp(shard, call.getLimit().getRevision());
        }
        if (call.getLoansInDoubt()
                || call.getLimit().getHighestLimit() > call.getLimit().getLimit()) {
            calls.put(shard, call);
            if (!auditing) {
                beginRound();
            }
        }
    }

    /** Usually this node has only missed the last change. If the directory lacks it too, its own setting is the one that counts. */
    private void catchUp(int shard, int shardsRevision) {
        if (askingDirectory) {
            return;
        }
        askingDirectory = true;
        directory.refresh(current -> {
            askingDirectory = false;
            int revision = live.revisionOf(ClusterOption.BACKLOG_LIMIT);
            if (current && revision < shardsRevision) {
                LimitReset.Builder reset = LimitReset.newBuilder()
                        .setReplacedRevision(shardsRevision)
                        .setRevision(revision)
                        .setLimit(live.tuning().backlogLimit());
                survey().ask(
                                Map.of(
                                        shard,
                                        AuditStep.newBuilder().setReset(reset).build()),
                                _ -> {});
            }
        });
    }

    private void beginRound() {
        auditing = true;
        Map<Integer, AuditWanted> callers = new TreeMap<>(calls);
        calls.clear();
        AuditStep question = callers.values().stream().anyMatch(AuditWanted::getLoansInDoubt)
                ? AuditStep.newBuilder().setReadLoans(true).build()
                : AuditStep.getDefaultInstance();
        survey().askAll(question, answers -> {
            Map<Integer, AuditStep> verdicts =
                    stepsFor(callers, call -> !call.getLoansInDoubt(), call -> verdict(call, answers));
            survey().ask(verdicts, _ -> repairLoans(callers, answers));
        });
    }

    /** A recovered shard calls again once the books agree, and is then audited like one whose limit was lowered. */
    private void repairLoans(Map<Integer, AuditWanted> callers, BacklogSurvey.Answers answers) {
        Predicate<AuditWanted> isReady = call -> call.getLoansInDoubt() && allGoBy(call.getLimit(), answers);
        if (callers.values().stream().noneMatch(isReady)) {
            pause();
            return;
        }
        Map<Integer, AuditStep> repairs = new TreeMap<>();
        LoanRepairs.of(answers.replies()).forEach((shard, repair) -> repairs.put(shard, repairStep(repair)));
        Map<Integer, AuditStep> endings = stepsFor(
                callers,
                isReady,
                call -> repairStep(LoanRepair.newBuilder()
                        .setShards(answers.replies().size())
                        .setEndsDoubtIn(call.getTimeline())));
        survey().ask(repairs, repaired -> survey().ask(repaired.silent().isEmpty() ? endings : Map.of(), _ -> pause()));
    }

    private void pause() {
        Duration pause = LEAST_PAUSE.plus(
                PAUSE_PER_SHARD.multipliedBy(survey().shardCount().getAsInt()));
        loop.schedule(pause, () -> {
            auditing = false;
            if (!calls.isEmpty()) {
                beginRound();
            }
        });
    }

    private static AuditStep verdict(AuditWanted call, BacklogSurvey.Answers answers) {
        long limit = call.getLimit().getLimit();
        long used = answers.replies().values().stream()
                .mapToLong(reply -> reply.hasAudit()
                        ? reply.getAudit().getUsed()
                        : reply.getBacklog().getMoving())
                .sum();
        return AuditStep.newBuilder()
                .setVerdict(AuditVerdict.newBuilder()
                        .setWanted(call)
                        .setPassed(allGoBy(call.getLimit(), answers) && answers.sum(Backlog::getLimit) == limit)
                        .setBacklogFull(used >= limit))
                .build();
    }

    /** The shares add up to the limit only if no shard was left out, as one that splits off during the round may be. */
    private static boolean allGoBy(ShardLimit limit, BacklogSurvey.Answers answers) {
        return answers.silent().isEmpty()
                && answers.sum(Backlog::getConfiguredLimit) == limit.getLimit()
                && answers.replies().values().stream()
                        .filter(Reply::hasAudit)
                        .allMatch(reply -> reply.getAudit().getLimit().getRevision() == limit.getRevision());
    }

    private static Map<Integer, AuditStep> stepsFor(
            Map<Integer, AuditWanted> callers, Predicate<AuditWanted> which, Function<AuditWanted, AuditStep> step) {
        Map<Integer, AuditStep> steps = new TreeMap<>();
        callers.forEach((shard, call) -> {
            if (which.test(call)) {
                steps.put(shard, step.apply(call));
            }
        });
        return steps;
    }

    private static AuditStep repairStep(LoanRepair.Builder repair) {
        return AuditStep.newBuilder().setRepair(repair).build();
    }

    private BacklogSurvey survey() {
        return requireNonNull(survey);
    }
}
