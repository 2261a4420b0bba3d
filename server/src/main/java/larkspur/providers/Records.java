package larkspur.providers;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import larkspur.engine.calls.Provider;
import larkspur.engine.calls.Provider.Answer;
import larkspur.engine.fence.Witness;
import larkspur.events.OrderRef;
import larkspur.spi.Fence;
import larkspur.spi.Subject;
import larkspur.transport.HttpClient;

/** The records that one address leads to. Its methods block, and throw if the provider gives no usable answer. */
public final class Records {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Provider provider;
    private final Witness witness;
    private final Executor loop;

    public Records(HttpClient client, Executor loop) {
        this.provider = new HttpProvider("provider", List.of(client), TIMEOUT);
        this.witness = new HttpWitness(client, TIMEOUT);
        this.loop = loop;
    }

    public boolean contain(KnownCall call) throws IOException {
        Subject order = new Subject(
                OrderRef.parse(call.customer(), call.order()).orElseThrow().key());
        Answer answer = await(then -> provider.lookUp(order, then));
        if (answer instanceof Provider.Listed listed) {
            return listed.verdicts().stream()
                    .anyMatch(verdict -> verdict.getKey().equals(call.key()));
        }
        throw failure(answer);
    }

    /** Those of all its callers. */
    public Set<Fence> fences() throws IOException {
        return switch (this.<Witness.FencesAnswer>await(then -> witness.fences("", then))) {
            case Witness.Fences(List<Witness.CallerFence> all, List<String> _) ->
                all.stream().map(Witness.CallerFence::fence).collect(Collectors.toSet());
            case Witness.Failed(String error) -> throw new IOException(error);
        };
    }

    private <T> T await(Consumer<Consumer<T>> request) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        loop.execute(() -> request.accept(answer::complete));
        return answer.join();
    }

    private static IOException failure(Answer answer) {
        return new IOException(
                switch (answer) {
                    case Provider.Refused(String error) -> error;
                    case Provider.InDoubt(String error) -> error;
                    case Provider.Unusable(String error) -> error;
                    case Provider.Invalid(String error, boolean _) -> error;
                    default -> "the request was turned down";
                });
    }
}
