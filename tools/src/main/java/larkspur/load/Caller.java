package larkspur.load;

import java.util.List;
import java.util.function.Consumer;
import larkspur.client.ApiRequests;
import larkspur.client.Router;
import larkspur.client.Topology;
import larkspur.client.Try;
import larkspur.load.v1.Exchange;
import larkspur.transport.HttpRequest;
import org.jspecify.annotations.Nullable;

/** Sends one lane's requests through the client, and records every try. All calls are on the lane's loop. */
final class Caller {
    final Lane lane;
    final RunClock clock;
    final Meter meter;

    private final ApiRequests api;
    private final ApiRequests operators;
    private final Consumer<Exchange> history;
    private @Nullable Topology mapOfLeaders;
    private List<String> leaders = List.of();

    Caller(Lane lane, ApiRequests api, ApiRequests operators, RunClock clock, Consumer<Exchange> history, Meter meter) {
        this.lane = lane;
        this.api = api;
        this.operators = operators;
        this.clock = clock;
        this.history = history;
        this.meter = meter;
    }

    /** Hands over the last try, which counts as not executed only if no earlier one was executed either. */
    void call(Exchange.Builder request, boolean throughOtherNode, Consumer<Exchange> done) {
        String customer = request.getCustomer();
        HttpRequest http = Requests.toHttp(request, request.hasErase() ? operators : api);
        Consumer<Try> listener = new Consumer<>() {
            private boolean inDoubt;

            @Override
            public void accept(Try ended) {
                Exchange exchange = record(ended.last() ? request : request.clone(), ended);
                inDoubt |= !ended.tookNoEffect();
                if (ended.last()) {
                    done.accept(
                            inDoubt && exchange.getNotExecuted()
                                    ? exchange.toBuilder().clearNotExecuted().build()
                                    : exchange);
                }
            }
        };
        if (throughOtherNode) {
            lane.router().sendThrough(otherNode(customer), customer, http, listener);
        } else {
            lane.router().send(customer, http, Router.TIMEOUT, listener);
        }
    }

    private Exchange record(Exchange.Builder request, Try ended) {
        request.setNode(ended.node())
                .setResend(ended.resend())
                .setSentMicros(clock.micros(ended.sentNanos()))
                .setAnsweredMicros(clock.micros());
        Requests.addAnswer(ended.result(), request);
        Exchange exchange = request.build();
        history.accept(exchange);
        if (Outcome.of(exchange) != Outcome.SUCCEEDED) {
            meter.count(exchange.getDueMicros(), Tally.FAILED_TRY + Outcome.cause(exchange));
        }
        return exchange;
    }

    /**
     * A node that doesn't lead the customer's shard: another of the lane's leaders, or else a follower. With any node at all,
     * every lane would call every node, and nearly every such request would have a packet to itself.
     */
    private String otherNode(String customer) {
        Topology map = lane.router().topology();
        if (!map.equals(mapOfLeaders)) {
            mapOfLeaders = map;
            leaders = Lane.leaders(map, lane.customers());
        }
        List<String> own = map.nodesOf(customer);
        return leaders.size() > 1
                ? leaders.get((leaders.indexOf(own.getFirst()) + 1) % leaders.size())
                : own.get(1 % own.size());
    }
}
