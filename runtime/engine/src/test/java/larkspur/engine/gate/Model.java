package larkspur.engine.gate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.gate.Gate.Permit;
import larkspur.engine.gate.Gate.Result;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Op;

/** Nodes that take orders and dispatch their calls through gates to one provider. The same seed gives the same run. */
final class Model {
    private static final long SEED = Long.getLong("gate.seed", 1);

    private final SplittableRandom random = new SplittableRandom(SEED);
    final Timeline time = new Timeline(random.split());
    final ModelProvider provider = new ModelProvider(time, random.split());
    final List<Node> nodes = new ArrayList<>();
    double ordersPerSecond;

    /** False for the rival: no gate, and a 429 backs off like any other failure. */
    boolean gated = true;

    /** Whether a round's calls reach the provider at once and in order, as a batch's do. A limit then refuses only the last of each. */
    boolean batched;

    /** Whether any circuit has been down at the turn of a tenth of a second. */
    boolean sawDown;

    long retriesSent;
    private final List<Op> ops;
    private double untilNextOrder;

    /** The forward operations are asked first, which is the worst order for priority. */
    private Model(int nodeCount, double ordersPerSecond, Op... ops) {
        this.ordersPerSecond = ordersPerSecond;
        this.ops = List.of(ops);
        for (int i = 0; i < nodeCount; i++) {
            nodes.add(new Node());
        }
    }

    static Model payment(int nodes, double ordersPerSecond) {
        return new Model(nodes, ordersPerSecond, Op.AUTHORIZE, Op.CAPTURE, Op.VOID);
    }

    static Model warehouse(int nodes, double ordersPerSecond) {
        return new Model(nodes, ordersPerSecond, Op.RESERVE, Op.BOOK);
    }

    Model run(double seconds) {
        runUntil(() -> false, seconds);
        return this;
    }

    /** Returns the seconds that passed. */
    double runUntil(BooleanSupplier done, double atMostSeconds) {
        int start = time.millis();
        while (time.millis() - start < Math.round(atMostSeconds * 1000) && !done.getAsBoolean()) {
            time.step();
            provider.step();
            for (untilNextOrder -= ordersPerSecond / 1000;
                    untilNextOrder < 0;
                    untilNextOrder += random.nextExponential()) {
                nodes.get(random.nextInt(nodes.size())).order(random.nextDouble());
            }
            for (int i = time.millis() % 5; i < nodes.size(); i += 5) {
                nodes.get(i).dispatch();
            }
            sawDown |= time.millis() % 100 == 0 && stations().anyMatch(station -> station.circuit.isDown());
        }
        return (time.millis() - start) / 1000.0;
    }

    /** Adds orders all at once, as a replay does. After a failover they are in doubt. */
    void burst(int ordersEach, boolean inDoubt) {
        for (Node node : nodes) {
            for (int i = 0; i < ordersEach; i++) {
                node.order(random.nextDouble()).inDoubt = inDoubt;
            }
        }
    }

    Stream<Station> stations() {
        return nodes.stream().flatMap(node -> node.stations.values().stream());
    }

    Stream<Station> stations(Op op) {
        return nodes.stream().map(node -> node.stations.get(op));
    }

    long downCount(Op op) {
        return stations(op).filter(station -> station.circuit.isDown()).count();
    }

    int unfinished() {
        return stations().mapToInt(station -> station.unfinished).sum();
    }

    /** The longest that a first attempt has waited for its permit since this was last asked. */
    int takeLongestWaitMillis(Stream<Station> stations) {
        return stations.mapToInt(Station::takeLongestWaitMillis).max().orElseThrow();
    }

    static final class Call {
        private final double luck;
        private final int queuedAt;
        private int failures;
        private int throttles;
        private boolean inDoubt;
        boolean answered;

        Call(double luck, int queuedAt) {
            this.luck = luck;
            this.queuedAt = queuedAt;
        }
    }

    final class Node {
        final Gate gate = new AdaptiveGate(time::nanos, random.split(), nodes::size, provider);
        final Map<Op, Station> stations = new EnumMap<>(Op.class);
        private final List<Runnable> batch = new ArrayList<>();
        long answers;

        Node() {
            ops.forEach(op -> stations.put(op, new Station(this, op)));
        }

        private void dispatch() {
            stations.values().forEach(Station::dispatch);
            if (!batch.isEmpty()) {
                List<Runnable> calls = List.copyOf(batch);
                batch.clear();
                time.after(8, () -> calls.forEach(Runnable::run));
            }
        }

        Call order(double luck) {
            return stations.get(ops.getFirst()).add(luck);
        }

        private void next(Op done, double luck) {
            answers++;
            double outcome = random.nextDouble();
            if (done == Op.RESERVE) {
                stations.get(Op.BOOK).add(luck);
            } else if (done == Op.AUTHORIZE && outcome < 0.9) {
                stations.get(outcome < 0.85 ? Op.CAPTURE : Op.VOID).add(luck);
            }
        }
    }

    /** One operation's queues on one node. */
    final class Station {
        final Gate.Circuit circuit;
        final ArrayDeque<Call> firsts = new ArrayDeque<>();
        final ArrayDeque<Call> retries = new ArrayDeque<>();
        final Node node;
        private final ArrayDeque<Call> throttled = new ArrayDeque<>();
        private final Op op;
        private int unfinished;
        private int longestWaitMillis;

        Station(Node node, Op op) {
            this.node = node;
            this.op = op;
            this.circuit = node.gate.circuit(op.name());
        }

        Call add(double luck) {
            var call = new Call(luck, time.millis());
            firsts.addLast(call);
            unfinished++;
            return call;
        }

        private int takeLongestWaitMillis() {
            int longest =
                    Math.max(longestWaitMillis, firsts.isEmpty() ? 0 : time.millis() - firsts.getFirst().queuedAt);
            longestWaitMillis = 0;
            return longest;
        }

        private void dispatch() {
            boolean urgent = op == Op.CAPTURE || op == Op.VOID;
            if (urgent) {
                drain(firsts, Lane.URGENT);
            }
            drain(throttled, Lane.SECOND);
            drain(retries, Lane.RETRY);
            if (!urgent) {
                drain(firsts, Lane.FIRST);
            }
            if (firsts.isEmpty() && retries.isEmpty() && circuit.isDown()) {
                Permit health = circuit.tryAcquire(Lane.FIRST);
                if (health != null) {
                    health.sent();
                    provider.request(op, 0.999, health::finish);
                }
            }
        }

        private void drain(ArrayDeque<Call> queue, Lane lane) {
            while (!queue.isEmpty()) {
                Permit permit = gated ? circuit.tryAcquire(lane, queue.getFirst().throttles) : Ungated.PERMIT;
                if (permit == null) {
                    return;
                }
                Call call = queue.removeFirst();
                if (lane == Lane.RETRY) {
                    retriesSent++;
                } else if (lane != Lane.SECOND) {
                    longestWaitMillis = Math.max(longestWaitMillis, time.millis() - call.queuedAt);
                }
                if (batched) {
                    node.batch.add(() -> send(call, permit, queue));
                } else {
                    time.after(random.nextInt(5, 11), () -> send(call, permit, queue));
                }
            }
        }

        private void send(Call call, Permit permit, ArrayDeque<Call> queue) {
            permit.sent();
            if (call.inDoubt) {
                permit.countLookup();
            }
            boolean hangs = provider.faults.of(op, call.luck) == Fault.HANG || provider.waitMillis() > 0;
            provider.request(op, call.luck, result -> {
                if (call.inDoubt && result == Result.ANSWERED && random.nextBoolean()) {
                    provider.request(op, call.luck, second -> finish(call, permit, second, queue));
                } else {
                    call.inDoubt |= hangs && result == Result.FAILED;
                    finish(call, permit, result, queue);
                }
            });
        }

        private void finish(Call call, Permit permit, Result result, ArrayDeque<Call> queue) {
            permit.finish(result);
            call.throttles = result == Result.THROTTLED ? call.throttles + 1 : 0;
            if (result == Result.ANSWERED) {
                call.answered = true;
                unfinished--;
                node.next(op, call.luck);
            } else if (result == Result.THROTTLED && gated) {
                long waitMillis = Gate.waitMillisAfter(call.throttles);
                if (waitMillis == 0) {
                    queue.addFirst(call);
                } else {
                    time.after(waitMillis * random.nextDouble(0.6, 1), () -> throttled.addLast(call));
                }
            } else {
                double backOffMillis = Math.min(60_000, 1000 * Math.pow(2, call.failures++));
                time.after(backOffMillis * random.nextDouble(0.5, 1), () -> retries.addLast(call));
            }
        }
    }

    private enum Ungated implements Permit {
        PERMIT;

        @Override
        public void sent() {}

        @Override
        public void countLookup() {}

        @Override
        public void finish(Result result) {}
    }
}
