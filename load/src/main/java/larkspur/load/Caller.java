package larkspur.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Exchange;
import larkspur.transport.Headers;

/** Sends a request until it is decided or its tries run out, and records every try. All calls are on the client's loop. */
record Caller(
        Client client, Routes routes, Headers bearer, RunClock clock, HistoryWriter history, Meter meter, Stop stop) {
    /** Before each resend. Together they outlast an election. */
    private static final List<Integer> PAUSES_MILLIS = List.of(20, 100, 400, 1_500, 4_000);

    /** Hands over the last try. */
    void call(Exchange.Builder request, String node, Consumer<Exchange> done) {
        Exchange sent = request.setNode(node).setSentMicros(clock.micros()).build();
        client.send(node, Requests.toHttp(sent, bearer), Client.TIMEOUT, result -> {
            Exchange.Builder answered = sent.toBuilder().setAnsweredMicros(clock.micros());
            Requests.addAnswer(result, answered);
            Exchange exchange = answered.build();
            history.add(exchange);
            meter.tried(exchange);
            if (Outcome.of(exchange) != Outcome.UNDECIDED) {
                done.accept(exchange);
                return;
            }
            routes.doubt(node);
            int resends = exchange.getResend();
            if (resends == PAUSES_MILLIS.size() || stop.requested()) {
                done.accept(exchange);
                return;
            }
            long pause = (long)
                    (PAUSES_MILLIS.get(resends) * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
            client.loop().schedule(Duration.ofMillis(pause), () -> {
                String owner = routes.owner(exchange.getCustomer());
                call(request.setResend(resends + 1), owner.equals(node) ? routes.otherThan(node) : owner, done);
            });
        });
    }
}
