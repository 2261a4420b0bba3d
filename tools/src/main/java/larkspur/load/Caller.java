package larkspur.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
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
    /** About a quarter of a millisecond's work. */
    private static final int RECORDED_AT_A_TIME = 16;

    final Lane lane;
    final RunClock clock;
    final Meter meter;

    private final ApiRequests api;
    private final ApiRequests operators;
    private final Consumer<Exchange> history;

    /** A tick's answers come together. Each is timed as it comes and read later, or the last would count the reading of all the others. */
    private final Queue<Runnable> unrecorded = new ArrayDeque<>();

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
                Exchange.Builder timed = (ended.last() ? request : request.clone()).setAnsweredMicros(clock.micros());
                if (unrecorded.isEmpty()) {
                    lane.loop().execute(Caller.this::recordSome);
                }
                unrecorded.add(() -> take(record(timed, ended), ended));
            }

            private void take(Exchange exchange, Try ended) {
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

    /** Sockets and beats get their turns in between. */
    private void recordSome() {
        for (int count = 0; count < RECORDED_AT_A_TIME && !unrecorded.isEmpty(); count++) {
            unrecorded.element().run();
            unrecorded.remove();
        }
        if (!unrecorded.isEmpty()) {
            lane.loop().execute(this::recordSome);
        }
    }

    /** How many nodes get most of the lane's requests. */
    int leaderCount() {
        return leaders().size();
    }

    private List<String> leaders() {
        Topology map = lane.router().topology();
        if (!map.equals(mapOfLeaders)) {
            mapOfLeaders = map;
            leaders = Lane.leaders(map, lane.customers());
        }
        return leaders;
    }

    private Exchange record(Exchange.Builder request, Try ended) {
        request.setNode(ended.node()).setResend(ended.resend()).setSentMicros(clock.micros(ended.sentNanos()));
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
        List<String> all = leaders();
        List<String> own = lane.router().topology().nodesOf(customer);
        return all.size() > 1 ? all.get((all.indexOf(own.getFirst()) + 1) % all.size()) : own.get(1 % own.size());
    }
}
