package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.Simulation;

/** Copies all nodes' disks and puts them back, and works out which evidence the cluster can still be held to afterwards. */
final class Backups {
    /** A simulator executes a late call after 30 s at most, and a packet or a request is delayed for less than that. */
    private static final Duration DOWNTIME = Duration.ofSeconds(35);

    /** Every node's disk at one instant. */
    record Copy(long micros, SortedMap<Integer, SimulatedDisk> disks) {}

    /** The time from a copy to the start of the nodes on it, of which the cluster remembers nothing. */
    private record Gap(long fromMicros, long untilMicros) {
        boolean contains(long micros) {
            return fromMicros <= micros && micros < untilMicros;
        }
    }

    /** A run up to one of its restores. */
    record Cut(Backups earlier, long micros) {
        Evidence of(List<Exchange> history, List<Call> calls) {
            List<Exchange> before = earlier.remembered(history.stream()
                    .filter(exchange -> exchange.getSentMicros() < micros)
                    .map(exchange -> exchange.getAnsweredMicros() < micros ? exchange : unanswered(exchange))
                    .toList());
            List<Call> received = calls.stream()
                    .filter(call -> call.getReceivedMicros() < micros)
                    .toList();
            return new Evidence(before, List.of(), earlier.ofRememberedOrders(received, before));
        }
    }

    private final Simulation simulation;
    private final Story story;
    private final Fleet fleet;
    private final List<Gap> gaps = new ArrayList<>();
    private final List<Exchange> jobsInCopies = new ArrayList<>();

    Backups(Simulation simulation, Story story, Fleet fleet) {
        this.simulation = simulation;
        this.story = story;
        this.fleet = fleet;
    }

    Copy take() {
        story.tell("all disks are copied");
        for (long job = fleet.leaders().runningReplays(); job > 0; job--) {
            jobsInCopies.add(Exchange.newBuilder()
                    .setSentMicros(story.micros())
                    .setAnsweredMicros(story.micros())
                    .build());
        }
        SortedMap<Integer, SimulatedDisk> disks = new TreeMap<>();
        fleet.inService()
                .forEach(node -> disks.put(node, fleet.cluster().disk(node).backUp()));
        return new Copy(story.micros(), disks);
    }

    void restore(Copy copy) {
        restore(copy, () -> {});
    }

    /** Kills all nodes, runs the task once their last calls are over, and starts them on the copy. */
    void restore(Copy copy, Runnable whileDown) {
        story.tell("all nodes are killed, to be restored");
        fleet.inService().forEach(fleet.cluster()::kill);
        simulation.runFor(DOWNTIME);
        whileDown.run();
        story.tell("all disks are restored from the copy");
        story.count("restores of all nodes", 1);
        gaps.add(new Gap(copy.micros, story.micros()));
        copy.disks.forEach((node, disk) -> fleet.cluster().disk(node).restore(disk));
        fleet.leaders().forgetTerms();
        copy.disks.keySet().forEach(fleet::startIfDead);
    }

    /** For each restore, what was known just before it: the earlier restores, and everything that it forgot. */
    List<Cut> cuts() {
        return IntStream.range(0, gaps.size())
                .mapToObj(restore -> {
                    Backups earlier = new Backups(simulation, story, fleet);
                    earlier.gaps.addAll(gaps.subList(0, restore));
                    return new Cut(earlier, gaps.get(restore).untilMicros);
                })
                .toList();
    }

    /** The bulk replays that were running at a copy, as if sent then. A restore forgets which orders they took afterwards. */
    List<Exchange> jobsInCopies() {
        return jobsInCopies;
    }

    boolean hasRestored() {
        return !gaps.isEmpty();
    }

    boolean isForgotten(long micros) {
        return gaps.stream().anyMatch(gap -> gap.contains(micros));
    }

    boolean areForgottenTogether(long micros, long otherMicros) {
        return gaps.stream().anyMatch(gap -> gap.contains(micros) && gap.contains(otherMicros));
    }

    /** Without the answers that were given between a copy and its restore. An order that was sent before the copy may be in it. */
    List<Exchange> remembered(List<Exchange> history) {
        return history.stream()
                .filter(exchange -> !isForgotten(exchange.getSentMicros()))
                .map(exchange -> isForgotten(exchange.getAnsweredMicros()) ? unanswered(exchange) : exchange)
                .toList();
    }

    /**
     * The whole ledgers of the orders that the cluster must know. Only an order that was neither shown nor sent to a provider
     * outside a gap can have been accepted after the copy.
     */
    List<Call> ofRememberedOrders(List<Call> calls, List<Exchange> remembered) {
        Set<String> orders = Stream.concat(
                        remembered.stream()
                                .flatMap(exchange -> exchange.getOrdersList().stream())
                                .map(SeenOrder::getId),
                        calls.stream()
                                .filter(call -> !isForgotten(call.getReceivedMicros()))
                                .map(Call::getOrder))
                .collect(Collectors.toSet());
        return calls.stream()
                .filter(call -> orders.contains(call.getOrder()) && !isUntraceableCapture(call))
                .toList();
    }

    /** The judge holds an order to every capture that was received, but no look-up shows one that got no verdict and had no effect. */
    private boolean isUntraceableCapture(Call call) {
        return call.getOperation().equals("capture")
                && isForgotten(call.getReceivedMicros())
                && !call.getExecuted()
                && !Set.of("captured", "no_hold").contains(call.getResult());
    }

    private static Exchange unanswered(Exchange exchange) {
        return exchange.toBuilder()
                .clearHttpStatus()
                .clearProblem()
                .clearReplayed()
                .clearOrders()
                .clearNextCursor()
                .build();
    }
}
