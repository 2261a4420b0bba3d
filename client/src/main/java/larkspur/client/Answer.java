package larkspur.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** Carries a request's last try from the loop to the caller, so that none of the caller's code runs on the loop. */
final class Answer implements Consumer<Try> {
    private final CompletableFuture<Try> last = new CompletableFuture<>();
    volatile boolean earlierTryInDoubt;

    @Override
    public void accept(Try ended) {
        if (ended.last()) {
            last.complete(ended);
        } else if (!ended.tookNoEffect()) {
            earlierTryInDoubt = true;
        }
    }

    void await(Duration atMost) {
        try {
            last.get(TimeUnit.NANOSECONDS.convert(atMost), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            giveUp("the time is up, and no node has answered");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            giveUp("the thread was interrupted");
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Its caller has been answered, or soon will be. */
    boolean isOver() {
        return last.isDone();
    }

    void giveUp(String cause) {
        last.complete(new Try(0, "", 0, new HttpClient.InDoubt(cause), Problem.noAnswer(cause), false, true));
    }

    /** Whether every try failed, and certainly did nothing. */
    boolean tookNoEffect() {
        return last.join().tookNoEffect() && !earlierTryInDoubt;
    }

    @Nullable
    Problem problem() {
        return last.join().problem();
    }

    HttpResponse success(String what) {
        Problem problem = problem();
        if (problem != null) {
            throw new ClientException(what, problem);
        }
        return (HttpResponse) last.join().result();
    }
}
