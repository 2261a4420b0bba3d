package larkspur.engine.calls;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.engine.calls.Provider.Answer;
import larkspur.engine.fence.Origin;
import larkspur.engine.fence.RegionFence;
import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Gate.Result;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Fence;
import larkspur.spi.v1.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task, from its permit to its {@link Outcome}. This is what keeps a call from executing twice.
 *
 * <p>The task is committed in its slot before its request leaves, so that whoever finds it after a crash knows that it is in doubt.
 * A key in doubt is never sent again: it is closed, which yields its verdict or blocks it for good, and only then is a new key
 * committed and used. So it doesn't matter how soon the provider forgets keys, or how late a request from a frozen leader arrives.
 *
 * <p>That holds only if the store has forgotten no call. So no request leaves until the providers have taken the group's fence.
 */
final class CallAttempt implements Runnable, Consumer<Answer> {
    /** A request whose commit took this long is not sent: this node was probably frozen, and another has taken over. */
    private static final long TOO_OLD_MILLIS = 5000;

    static final int PREFETCH_ROUNDS = 4;

    /** Hears how attempts end. */
    interface Listener {
        /** Called once for each attempt, also after the term has ended. */
        void ended(CallAttempt attempt, Outcome outcome);
    }

    private enum Stage {
        COMMITTING,
        /** It waits for a former region's answer, or for an earlier leader to pass on the call's verdict. */
        WAITING,
        /** The provider's answer will settle the key. */
        SENT,
        FINISHED
    }

    final Task task;
    final long startMillis;
    final int bytes;
    final boolean isRetry;

    private final CallContext context;
    private final ServiceStore store;
    private final Gate.Permit permit;
    private final Listener listener;
    private long preparedMillis;
    private Stage stage = Stage.COMMITTING;

    /** The fence and log position that the last request carried. */
    private @Nullable Origin origin;

    /** The region that has the subject's earlier calls, if that is not its present one. */
    private @Nullable RegionFence former;

    /** The caller runs the attempt once the task's slot has committed. */
    CallAttempt(CallContext context, Task task, Gate.Permit permit, Listener listener) {
        this.context = context;
        this.store = context.store();
        this.task = task;
        this.permit = permit;
        this.listener = listener;
        this.startMillis = store.elapsedMillis();
        this.preparedMillis = startMillis;
        this.bytes = task.bytes();
        this.isRetry = task.trouble.isFailing();
    }

    @Override
    public void run() {
        if (stage == Stage.FINISHED) {
            return;
        }
        stage = Stage.WAITING;
        proceed(former == null ? context.fences().formerRegionsOf(task) : List.of());
    }

    /** @param unasked the former regions that may yet turn out to have the subject */
    private void proceed(List<RegionFence> unasked) {
        if (store.elapsedMillis() - preparedMillis > TOO_OLD_MILLIS) {
            finish(Result.UNUSED, new Outcome.Interrupted());
        } else if (!unasked.isEmpty()) {
            locate(unasked.getFirst(), unasked.subList(1, unasked.size()));
        } else if (task.call.inDoubt()) {
            context.inherited().await(task.number, this::resolve);
        } else if (task.hasExpired(store.world().providerTime()) || task.isWithdrawn(store)) {
            finish(Result.UNUSED, new Outcome.Expired());
        } else {
            Origin sender = depart();
            if (sender != null) {
                context.lateCalls().watch(task, provider(), sender);
                provider().send(task.subject, task.call, sender, this);
            }
        }
    }

    /** A subject stays with the region that has heard of it, since no other could capture its hold or refund its capture. */
    private void locate(RegionFence asked, List<RegionFence> rest) {
        context.provider().at(asked.region()).lookUp(task.subject, answer -> {
            if (stage == Stage.FINISHED) {
                return;
            }
            preparedMillis = store.elapsedMillis();
            if (!store.isCurrent()) {
                finish(Result.UNUSED, new Outcome.Interrupted());
            } else if (!(answer instanceof Provider.Listed calls)) {
                finish(
                        Result.UNUSED,
                        new Outcome.Failed(
                                asked.region().name() + " may have the earlier calls, and answers no look-up", false));
            } else if (calls.verdicts().isEmpty() && calls.unanswered().isEmpty()) {
                proceed(rest);
            } else {
                former = asked;
                proceed(List.of());
            }
        });
    }

    private Provider provider() {
        return former == null ? context.provider() : context.provider().at(former.region());
    }

    private RegionFence region() {
        return former == null ? context.fences().regionOf(task) : former;
    }

    /** The term is over. Returns whether an answer is on its way that the next leader could use. */
    boolean interrupt() {
        if (stage == Stage.COMMITTING) {
            finish(Result.UNUSED, new Outcome.Interrupted());
        }
        return stage == Stage.SENT;
    }

    /** The group has stopped working. A request that has left stays in doubt, and its answer is dropped. */
    void recall() {
        if (stage == Stage.SENT) {
            task.call = task.call.withDoubt(true);
        }
        if (stage != Stage.FINISHED) {
            finish(Result.UNUSED, new Outcome.Interrupted());
        }
    }

    @Override
    public void accept(Answer answer) {
        if (answer instanceof Provider.Decided verdict) {
            context.verdicts().add(this, verdict);
        } else {
            take(answer);
        }
    }

    /**
     * Brings the objects that a verdict will need into the CPU's cache. Each round reaches one object further, so that no read waits for
     * another. The result only keeps the compiler from dropping the reads.
     */
    long prefetch(int round) {
        return switch (round) {
            case 0 -> task.number + permit.prefetch();
            case 1 ->
                task.call.deadline()
                        + task.subject.bodyBytes()
                        + (origin == null ? 0 : origin.position().length());
            case 2 -> task.call.request().prefetch() + task.subject.prefetch();
            default -> task.subject.prefetchBytes();
        };
    }

    void take(Answer answer) {
        if (stage == Stage.FINISHED) {
            return;
        }
        if (answer instanceof Provider.Invalid(String error, boolean inDoubt) && inDoubt && store.isCurrent()) {
            // Only a closed key shows that it was the provider that turned the call down.
            task.call = task.call.withDoubt(true);
            permit.countLookup();
            close(() -> end(new Provider.Invalid(error, false), false));
        } else {
            end(answer, false);
        }
    }

    /** Returns the origin of a request that is to leave now. If none may, it ends the attempt and returns null. */
    private @Nullable Origin depart() {
        Outcome hindrance = context.fences().hindranceTo(task);
        if (hindrance == null && former != null && !former.isHeld()) {
            hindrance = new Outcome.Failed(former.error(), false);
        }
        if (hindrance != null) {
            finish(Result.UNUSED, hindrance);
            return null;
        }
        stage = Stage.SENT;
        permit.sent();
        origin = context.answered().addTo(region().origin());
        return origin;
    }

    /** Closes the key, unless the leader that sent it has passed on its verdict. */
    private void resolve(Optional<Verdict> inherited) {
        if (stage == Stage.FINISHED) {
            return;
        }
        if (inherited.isPresent()) {
            finish(Result.UNUSED, new Outcome.Decided(inherited.get(), false));
        } else if (!store.isCurrent()) {
            finish(Result.UNUSED, new Outcome.Interrupted());
        } else if (mayMeetALimiter()) {
            close(() -> finish(Result.LOOKED_UP, new Outcome.KeyClosed()));
        } else {
            permit.countLookup();
            close(this::commitAndSend);
        }
    }

    /** If so, the next key waits. A limiter that spaces requests would pass each look-up and refuse the call right behind it, not always with 429. */
    private boolean mayMeetALimiter() {
        return task.trouble.throttles() > 0 || task.trouble.retryLane() != null;
    }

    /** Closes the task's key at the provider. If it had no verdict, the task takes its next key before it goes on. */
    private void close(Runnable ifNotExecuted) {
        Origin sender = depart();
        if (sender == null) {
            return;
        }
        provider().close(task.subject, task.call, sender, answer -> {
            if (stage == Stage.FINISHED) {
                return;
            }
            if (answer instanceof Provider.Blocked && store.isCurrent()) {
                context.lateCalls().forget(task);
                task.call = task.call.withNextKey();
                ifNotExecuted.run();
            } else {
                end(answer, true);
            }
        });
    }

    /** Commits the new key, and then uses the same permit for it. */
    private void commitAndSend() {
        stage = Stage.COMMITTING;
        preparedMillis = store.elapsedMillis();
        store.slots().change(task.subject);
        store.whenCommitted(this);
    }

    private void end(Answer answer, boolean lookedUp) {
        if (!store.isCurrent()) {
            context.handover().answered(task.number, answer);
        }
        if (answer instanceof Provider.Decided(Verdict verdict) && !lookedUp) {
            context.answered().note(Objects.requireNonNull(origin));
            context.lateCalls().forget(task);
            finish(Result.ANSWERED, new Outcome.Decided(verdict, false));
            return;
        }
        task.trouble = task.trouble.after(answer, store.elapsedMillis());
        if (settles(answer, lookedUp)) {
            context.lateCalls().forget(task);
        } else if (!lookedUp) {
            task.call = task.call.withDoubt(true);
        }
        if (lookedUp && answer instanceof Provider.Throttled) {
            permit.lookUpWasThrottled();
        }
        Outcome outcome = outcomeOf(answer, lookedUp);
        Result result = outcome instanceof Outcome.Failed ? Result.FAILED : Provider.resultOf(answer);
        if (result == Result.FAILED && store.hasStalledSince(startMillis)) {
            // A call that ran out of time or lost its connection while this node stood still is no failure of the
            // provider's.
            finish(Result.UNUSED, new Outcome.Interrupted());
        } else {
            finish(result, outcome);
        }
    }

    /** Whether the answer shows what became of the key. A look-up that fails shows nothing. */
    private static boolean settles(Answer answer, boolean lookedUp) {
        return switch (answer) {
            case Provider.Decided _, Provider.Blocked _, Provider.Duplicate _ -> true;
            case Provider.Refused _ -> !lookedUp;
            case Provider.Throttled(boolean inDoubt) -> !lookedUp && !inDoubt;
            case Provider.Pending(boolean inDoubt) -> !lookedUp && !inDoubt;
            case Provider.Invalid(String _, boolean inDoubt) -> !lookedUp && !inDoubt;
            case Provider.Fenced(Optional<Fence> _, boolean inDoubt) -> !lookedUp && !inDoubt;
            case Provider.InDoubt _, Provider.Unusable _, Provider.Listed _ -> false;
        };
    }

    private Outcome outcomeOf(Answer answer, boolean lookedUp) {
        return switch (answer) {
            case Provider.Decided(Verdict verdict) -> new Outcome.Decided(verdict, lookedUp);
            case Provider.Invalid(String error, boolean _) -> new Outcome.Invalid(error);
            case Provider.Blocked _ -> afterBlock(lookedUp);
            case Provider.Duplicate(String of, Origin other) -> {
                task.call = task.call.withNextKey();
                yield new Outcome.Duplicate(
                        of,
                        other.caller().startsWith(store.fence().names().familyPrefix())
                                && other.sharesTimelineWith(region().origin().position()));
            }
            case Provider.Throttled _ -> new Outcome.Throttled();
            case Provider.Pending _ -> new Outcome.Pending();
            case Provider.Refused(String error) -> new Outcome.Failed(error, false);
            case Provider.InDoubt(String error) -> new Outcome.Failed(error, false);
            case Provider.Unusable(String error) -> new Outcome.Unusable(error);
            case Provider.Fenced(Optional<Fence> current, boolean _) -> {
                if (origin != null) {
                    region().refused(origin, current);
                }
                yield store.fence().isWorking()
                        ? new Outcome.Failed("the provider has lost this shard's fence", false)
                        : new Outcome.Interrupted();
            }
            case Provider.Listed _ -> throw new IllegalStateException("a list answered a call");
        };
    }

    /** A block that no look-up asked for is a failure, which backs off and spends the budget. A provider with a wrong clock may block every key. */
    private Outcome afterBlock(boolean lookedUp) {
        task.call = task.call.withNextKey();
        if (lookedUp) {
            return new Outcome.KeyClosed();
        }
        if (task.hasExpired(store.world().providerTime())) {
            return new Outcome.Expired();
        }
        return new Outcome.Failed(
                task.call.deadline() == 0
                        ? "the provider blocked a key that had not been closed"
                        : "the provider blocked a call that was in time; check its clock",
                false);
    }

    /** Gives the permit back at once, since the gate must not take this node's own wait for the provider's. */
    private void finish(Result result, Outcome outcome) {
        stage = Stage.FINISHED;
        permit.finish(result);
        listener.ended(this, outcome);
    }
}
