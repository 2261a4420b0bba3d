package larkspur.saga;

import java.time.Duration;
import larkspur.rules.v1.Call;
import larkspur.saga.Participant.Outlet;
import larkspur.saga.Provider.Answer;
import larkspur.saga.TaskQueue.Place;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Result;
import larkspur.saga.v1.Task;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task, from its permit to its answer. This is what keeps a call from executing twice.
 *
 * <p>The task is committed as in doubt before its request leaves, so that whoever finds it after a crash knows. A key in doubt
 * is never sent again: it is closed, which yields its verdict or blocks it for good, and only then is a new key committed and
 * used. So it doesn't matter how soon the provider forgets keys, or how late a request from a frozen leader arrives.
 */
final class Flight {
    /** A request whose commit took this long is not sent: this node was probably frozen, and another has taken over. */
    private static final Duration TOO_OLD = Duration.ofSeconds(5);

    private final Reign reign;
    private final Outlet outlet;
    private final Dispatcher dispatcher;
    private final TaskQueue queue;
    private final Place place;
    private final Task task;
    private final Gate.Permit permit;
    private final long startMillis;
    /** In doubt only if an earlier request makes it so. */
    private Call call;

    Flight(
            Reign reign,
            Outlet outlet,
            Dispatcher dispatcher,
            TaskQueue queue,
            Place place,
            Task task,
            Gate.Permit permit) {
        this.reign = reign;
        this.outlet = outlet;
        this.dispatcher = dispatcher;
        this.queue = queue;
        this.place = place;
        this.task = task;
        this.permit = permit;
        this.startMillis = reign.elapsedMillis();
        this.call = task.getCall();
        reign.share().addBytesInFlight(call.getRequest().size());
    }

    /** Returns the task as the caller must write it in this entry. */
    Task start() {
        long decidedMillis = reign.elapsedMillis();
        dispatcher.whenCommitted(this, () -> {
            if (reign.elapsedMillis() - decidedMillis > TOO_OLD.toMillis()) {
                finish(Result.UNUSED);
                putBack();
            } else if (call.getInDoubt()) {
                permit.countLookup();
                outlet.provider().close(call, this::closed);
            } else {
                outlet.provider().send(call, this::land);
            }
        });
        return taskInDoubt();
    }

    /** The term ended before the request left. */
    void cancel() {
        finish(Result.UNUSED);
    }

    private void finish(Result result) {
        permit.finish(result);
        reign.share().addBytesInFlight(-call.getRequest().size());
    }

    private void closed(Answer answer) {
        if (answer instanceof Provider.Blocked && reign.isCurrent()) {
            call = dispatcher.rekey(call);
            queue.update(place, start());
        } else if (answer instanceof Provider.Invalid(String error)) {
            land(new Provider.Refused(error));
        } else {
            land(answer);
        }
    }

    private void land(Answer answer) {
        finish(
                switch (answer) {
                    case Provider.Decided _, Provider.Invalid _ -> Result.ANSWERED;
                    case Provider.Blocked _ -> Result.UNUSED;
                    case Provider.Throttled _ -> Result.THROTTLED;
                    case Provider.Refused _, Provider.InDoubt _ -> Result.FAILED;
                });
        if (!reign.isCurrent()) {
            return;
        }
        switch (answer) {
            case Provider.Decided decided ->
                conclude(reign.attempt(tx -> outlet.caller().onVerdict(tx, call, decided.verdict())));
            case Provider.Invalid(String error) ->
                conclude(reign.attempt(tx -> outlet.caller().onInvalid(tx, call, error)));
            case Provider.Blocked _ -> {
                call = dispatcher.rekey(call);
                putBack();
            }
            case Provider.Throttled _ -> putBack();
            case Provider.Refused(String error) -> fail(taskAsKnown(), error);
            case Provider.InDoubt(String error) -> fail(taskInDoubt(), error);
        }
    }

    /** If the rule threw, the call stays in doubt, and a later attempt fetches the same verdict. */
    private void conclude(@Nullable RuntimeException failure) {
        dispatcher.answered(call);
        if (failure == null) {
            queue.remove(place);
        } else {
            fail(taskInDoubt(), Failures.describe(failure));
        }
    }

    private void fail(Task failed, String error) {
        queue.remove(place);
        dispatcher.failed(failed, reign.elapsedMillis() - startMillis, error);
    }

    private void putBack() {
        queue.putBack(place, taskAsKnown());
        dispatcher.requeued();
    }

    private Task taskAsKnown() {
        return task.toBuilder().setCall(call).build();
    }

    private Task taskInDoubt() {
        return task.toBuilder().setCall(call.toBuilder().setInDoubt(true)).build();
    }
}
