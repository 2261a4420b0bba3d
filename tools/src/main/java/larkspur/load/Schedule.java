package larkspur.load;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** When each order is due: evenly spaced at the rate in force, whatever becomes of the orders before it. */
final class Schedule {
    private record Stretch(long fromMicros, double rate) {}

    private final TreeMap<Long, Stretch> byFirstOrder = new TreeMap<>();
    private long orders;
    private double highestRate;

    Schedule(Workload workload) {
        Stretch stretch = new Stretch(0, workload.rate());
        for (Workload.Step step : workload.timeline()) {
            if (step.action() instanceof Workload.SetRate(double rate)) {
                long at = TimeUnit.MICROSECONDS.convert(step.at());
                add(stretch, at);
                stretch = new Stretch(at, rate);
            }
        }
        add(stretch, TimeUnit.MICROSECONDS.convert(workload.duration()));
    }

    private void add(Stretch stretch, long untilMicros) {
        byFirstOrder.put(orders, stretch);
        orders += (long) Math.ceil((untilMicros - stretch.fromMicros()) * stretch.rate() / 1e6);
        highestRate = Math.max(highestRate, stretch.rate());
    }

    long orders() {
        return orders;
    }

    double highestRate() {
        return highestRate;
    }

    /** Since the start, for an order numbered from 0. */
    long dueMicros(long order) {
        Map.Entry<Long, Stretch> entry = Objects.requireNonNull(byFirstOrder.floorEntry(order));
        Stretch stretch = entry.getValue();
        return stretch.fromMicros() + (long) ((order - entry.getKey()) * 1e6 / stretch.rate());
    }
}
