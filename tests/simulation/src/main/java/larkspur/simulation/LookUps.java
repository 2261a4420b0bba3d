package larkspur.simulation;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;

/** An open shard looks an order up only to close the key of a call in doubt, or to find the region for a call after the list has changed. */
final class LookUps {
    private record Expected(String order, long fromMicros, long untilMicros) {
        boolean covers(Call call) {
            return order.equals(call.getOrder())
                    && fromMicros <= call.getReceivedMicros()
                    && call.getReceivedMicros() <= untilMicros;
        }
    }

    private final World world;
    private final List<Expected> expected = new ArrayList<>();

    LookUps(World world) {
        this.world = world;
    }

    /** Plays the part of a script in which an open shard must finish its recovery of these orders. */
    void expect(List<SeenOrder> orders, Runnable part) {
        long fromMicros = world.story.micros();
        part.run();
        orders.forEach(order -> expected.add(new Expected(order.getId(), fromMicros, world.story.micros())));
    }

    /** Returns the first needless one, in words. */
    Optional<String> judge(List<Call> calls) {
        Forks forks = world.backups.forks();
        Map<String, List<Call>> byOrder =
                calls.stream().filter(call -> !onlyAsks(call)).collect(groupingBy(Call::getOrder));
        return calls.stream()
                .filter(LookUps::onlyAsks)
                .filter(call -> !forks.closures().mayBeRecovering(call.getCustomer(), call.getReceivedMicros()))
                .filter(call -> forks.all().stream()
                        .noneMatch(fork -> fork.kind() == Fork.Kind.TWIN && fork.mayHaveSent(call.getReceivedMicros())))
                .filter(call -> !seeksARegion(call, byOrder.getOrDefault(call.getOrder(), List.of())))
                .filter(call -> !world.backups.mayAwaitFiles(call.getReceivedMicros()))
                .filter(call -> expected.stream().noneMatch(each -> each.covers(call)))
                .findFirst()
                .map(call -> "Order " + call.getOrder() + " was looked up with no call in doubt");
    }

    private boolean seeksARegion(Call lookUp, List<Call> ofItsOrder) {
        return ofItsOrder.stream().anyMatch(call -> world.providers.wereRelistedBetween(call, lookUp))
                && ofItsOrder.stream().anyMatch(call -> call.getReceivedMicros() > lookUp.getReceivedMicros());
    }

    private static boolean onlyAsks(Call call) {
        return call.getOperation().equals("lookup") && call.getClose().isEmpty();
    }
}
