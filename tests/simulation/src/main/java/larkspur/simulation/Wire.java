package larkspur.simulation;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** HTTP without sockets. It keeps what {@link HttpClient} and {@link Exchange} promise, and nothing more. */
final class Wire {
    /**
     * The process that answers at an address now.
     *
     * @param finishing adds to each answer what a real server would
     */
    record Server(Loop loop, HttpHandler handler, BooleanSupplier listening, UnaryOperator<HttpResponse> finishing) {
        Server(Loop loop, HttpHandler handler, BooleanSupplier listening) {
            this(loop, handler, listening, UnaryOperator.identity());
        }
    }

    /**
     * How requests and answers fare.
     *
     * @param loss the chance that a request is lost, and that an answer is
     * @param straggling the chance that a request is held up for seconds, so that it may outlive its caller
     */
    record Conditions(Duration longestDelay, double loss, double straggling) {
        /** Nothing is overtaken. */
        static final Conditions INSTANT = new Conditions(Duration.ofNanos(1), 0, 0);

        static final Conditions CALM = new Conditions(Duration.ofMillis(1), 0, 0);
        static final Conditions ROUGH = new Conditions(Duration.ofMillis(80), 0.08, 0.1);
    }

    static final Duration LONGEST_STRAGGLE = Duration.ofSeconds(12);

    /** How long after it was sent a request can arrive: a paused node holds it, and then it straggles. */
    static final long LATEST_ARRIVAL_MICROS = 30_000_000;

    private final Loop outside;
    private final Dice dice;
    private Conditions conditions = Conditions.CALM;
    private int travelling;

    Wire(Loop outside, Dice dice) {
        this.outside = outside;
        this.dice = dice;
    }

    void set(Conditions conditions) {
        this.conditions = conditions;
    }

    /** Whether a request has left and is still to arrive. */
    boolean isTravelling() {
        return travelling > 0;
    }

    /** One connection. A request leaves in a later task of its caller, so a freeze makes it late and a kill unsends it. */
    HttpClient connect(Loop caller, Supplier<Server> address) {
        Set<Trip> connection = new LinkedHashSet<>();
        return (request, timeout, callback) -> {
            Trip trip = new Trip(caller, connection, request, timeout, callback);
            caller.schedule(
                    dice.upTo(conditions.longestDelay).dividedBy(5).plusNanos(1), () -> trip.leave(address.get()));
        };
    }

    private final class Trip implements Exchange {
        private final Loop caller;
        private final Set<Trip> connection;
        private final HttpRequest request;
        private final Duration timeout;
        private final Consumer<HttpClient.Result> callback;
        private Loop serverLoop = outside;
        private UnaryOperator<HttpResponse> finishing = UnaryOperator.identity();
        private Runnable onAbandoned = () -> {};
        private boolean ended;

        Trip(
                Loop caller,
                Set<Trip> connection,
                HttpRequest request,
                Duration timeout,
                Consumer<HttpClient.Result> callback) {
            this.caller = caller;
            this.connection = connection;
            this.request = request;
            this.timeout = timeout;
            this.callback = callback;
            caller.schedule(timeout, () -> end(new HttpClient.InDoubt("timed out")));
        }

        void leave(Server server) {
            if (!server.listening.getAsBoolean()) {
                end(new HttpClient.NotSent("connection refused"));
                return;
            }
            serverLoop = server.loop;
            finishing = server.finishing;
            connection.add(this);
            outside.schedule(timeout, this::abandon);
            if (!dice.chance(conditions.loss)) {
                travelling++;
                Duration longest = dice.chance(conditions.straggling) ? LONGEST_STRAGGLE : conditions.longestDelay;
                outside.schedule(dice.upTo(longest), () -> {
                    travelling--;
                    server.loop.execute(() -> server.handler.handle(this));
                });
            }
        }

        @Override
        public HttpRequest request() {
            return request;
        }

        @Override
        public void respond(HttpResponse response) {
            if (connection.remove(this) && !dice.chance(conditions.loss)) {
                sendBack(finishing.apply(response));
            }
        }

        @Override
        public void stream(int status, Headers headers, Iterator<byte[]> chunks) {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            chunks.forEachRemaining(body::writeBytes);
            respond(new HttpResponse(status, headers, body.toByteArray()));
        }

        @Override
        public void onAbandoned(Runnable task) {
            if (connection.contains(this)) {
                onAbandoned = task;
            } else {
                serverLoop.execute(task);
            }
        }

        @Override
        public void closeConnection() {
            for (Trip trip : List.copyOf(connection)) {
                trip.abandon();
                trip.sendBack(new HttpClient.InDoubt("connection closed"));
            }
        }

        private void abandon() {
            if (connection.remove(this)) {
                serverLoop.execute(onAbandoned);
            }
        }

        private void sendBack(HttpClient.Result result) {
            caller.schedule(dice.upTo(conditions.longestDelay), () -> end(result));
        }

        private void end(HttpClient.Result result) {
            if (!ended) {
                ended = true;
                callback.accept(result);
            }
        }
    }
}
