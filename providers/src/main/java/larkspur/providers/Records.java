package larkspur.providers;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.platform.Buckets;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.Subject;
import larkspur.rules.v1.Verdict;
import larkspur.saga.calls.Provider;
import larkspur.saga.calls.Provider.Answer;
import larkspur.saga.fence.Origin;
import larkspur.transport.HttpClient;

/** The records that one address leads to. Its methods block, and throw if the provider gives no usable answer. */
public final class Records {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String NOBODY = "larkspur-address-check-";

    private final Provider provider;
    private final Executor loop;

    public Records(HttpClient client, Executor loop) {
        this.provider = new HttpProvider(List.of(client), TIMEOUT);
        this.loop = loop;
    }

    public boolean contain(KnownCall call) throws IOException {
        Subject order = new Subject(
                OrderRef.parse(call.customer(), call.order()).orElseThrow().key());
        Answer answer = await(then -> provider.lookUp(order, then));
        if (answer instanceof Provider.Listed(List<Verdict> verdicts)) {
            return verdicts.stream().anyMatch(verdict -> verdict.getKey().equals(call.key()));
        }
        throw failure(answer);
    }

    /** Leaves a verdict that moves nothing: that of an undo for a made-up order, whose customer belongs to this region. */
    public KnownCall mark(Operation undo, int region, int regions, RandomGenerator random) throws IOException {
        String customer = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> NOBODY + number)
                .filter(name -> Buckets.shardOf(Buckets.of(name), regions) == region)
                .findFirst()
                .orElseThrow();
        OrderRef order = OrderRef.of(customer, random.nextLong(Long.MAX_VALUE));
        CallKey key = CallKey.after(0);
        Call call = new Call(undo, CallRequest.toUndo(key), key, 0, Call.Doubt.NONE, 0, 0);
        Answer answer = await(then -> provider.send(new Subject(order.key()), call, new Origin("", ""), then));
        if (answer instanceof Provider.Decided) {
            return new KnownCall(order.id(), customer, key.text(order.id(), undo));
        }
        throw failure(answer);
    }

    private Answer await(Consumer<Consumer<Answer>> request) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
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
