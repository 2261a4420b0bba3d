package larkspur.simulators;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;

/**
 * Gives HTTP, parsing and a simulator's logic a core each, since one can't carry a sale. The chunks of a streamed answer are
 * read on the sockets' loop.
 */
final class Handoff implements HttpHandler {
    private static final int MOST_WAITING = 50_000;

    private final Simulator simulator;
    private final Ticker ticker;
    private final Lane toParser;
    private final Lane toLogic;
    private final Lane toSockets;
    private final AtomicInteger waiting = new AtomicInteger();

    Handoff(NettyLoop sockets, Loop parser, Loop logic, Simulator simulator) {
        this.simulator = simulator;
        this.ticker = sockets.ticker();
        this.toParser = new Lane(sockets, parser);
        this.toLogic = new Lane(parser, logic);
        this.toSockets = new Lane(logic, sockets);
    }

    @Override
    public void handle(Exchange exchange) {
        // The round trip is the error of the caller's measurement, so this answer waits for no queue and no other
        // packet.
        if (exchange.request().path().equals(Simulator.CLOCK)) {
            simulator.tellTime(exchange);
            ticker.hurry();
            return;
        }
        if (waiting.get() >= MOST_WAITING) {
            exchange.respond(Answers.OVERLOADED);
            return;
        }
        waiting.incrementAndGet();
        Remote remote = new Remote(exchange);
        toParser.send(() -> {
            Runnable rest = simulator.prepare(remote);
            toLogic.send(() -> {
                waiting.decrementAndGet();
                rest.run();
            });
        });
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return simulator.refuse(status, cause);
    }

    /** Tasks from one loop to another, in order. They cross in bunches, because waking a thread costs more than a call. */
    private static final class Lane {
        private final Loop from;
        private final Loop to;
        private List<Runnable> bunch = new ArrayList<>();

        Lane(Loop from, Loop to) {
            this.from = from;
            this.to = to;
        }

        void send(Runnable task) {
            if (bunch.isEmpty()) {
                from.execute(this::cross);
            }
            bunch.add(task);
        }

        private void cross() {
            List<Runnable> tasks = bunch;
            bunch = new ArrayList<>();
            to.execute(() -> tasks.forEach(Runnable::run));
        }
    }

    /** An exchange as the logic's loop sees it. */
    private final class Remote implements Exchange {
        private final Exchange exchange;
        private final HttpRequest request;

        Remote(Exchange exchange) {
            this.exchange = exchange;
            this.request = exchange.request();
        }

        @Override
        public HttpRequest request() {
            return request;
        }

        @Override
        public void respond(HttpResponse response) {
            toSockets.send(() -> exchange.respond(response));
        }

        @Override
        public void stream(int status, Headers headers, Iterator<byte[]> chunks) {
            toSockets.send(() -> exchange.stream(status, headers, chunks));
        }

        @Override
        public void onAbandoned(Runnable task) {
            toSockets.send(() -> exchange.onAbandoned(() -> toParser.send(() -> toLogic.send(task))));
        }

        @Override
        public void closeConnection() {
            toSockets.send(exchange::closeConnection);
        }
    }
}
