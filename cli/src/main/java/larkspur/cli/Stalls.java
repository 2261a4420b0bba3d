package larkspur.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.load.history.History;
import larkspur.load.history.Micros;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;

/**
 * When shoppers could not order, from a load's history. A shard stalls from when an order is sent to it until it next
 * accepts any, so the figure includes the time that clients take to find another node.
 */
final class Stalls {
    /** Shorter waits are the ordinary latency of a busy machine. */
    static final Duration NOTICED = Duration.ofMillis(500);

    private record Moment(long micros, boolean accepted) {}

    /** One shard's wait. */
    record Stall(int shard, long startMicros, Duration length) {
        /** When it ended or became too long to be ordinary. An order in flight was sent before the fault that holds it up. */
        long noticedMicros() {
            return startMicros + Math.min(length.toNanos(), NOTICED.toNanos()) / 1000;
        }
    }

    private final int shards;
    private final Map<Integer, List<Moment>> moments = new HashMap<>();

    Stalls(int shards) {
        this.shards = shards;
    }

    static List<Stall> of(List<History> histories, int shards) throws IOException {
        var stalls = new Stalls(shards);
        for (History history : histories) {
            for (int partition = 0; partition < History.PARTITIONS; partition++) {
                history.read(partition, stalls::add);
            }
        }
        return stalls.all();
    }

    static List<Stall> noticedIn(List<Stall> stalls, Instant from, Instant until) {
        return stalls.stream()
                .filter(stall -> stall.noticedMicros() >= Micros.of(from) && stall.noticedMicros() < Micros.of(until))
                .toList();
    }

    void add(Exchange exchange) {
        if (exchange.hasPlace()) {
            List<Moment> ofShard = moments.computeIfAbsent(
                    Buckets.shardOf(Buckets.of(exchange.getCustomer()), shards), _ -> new ArrayList<>());
            ofShard.add(new Moment(exchange.getSentMicros(), false));
            if (exchange.getHttpStatus() == 202) {
                ofShard.add(new Moment(exchange.getAnsweredMicros(), true));
            }
        }
    }

    List<Stall> all() {
        List<Stall> stalls = new ArrayList<>();
        moments.forEach((shard, ofShard) -> {
            ofShard.sort(Comparator.comparingLong(Moment::micros));
            Moment waitingSince = null;
            for (Moment moment : ofShard) {
                if (waitingSince == null) {
                    waitingSince = moment.accepted() ? null : moment;
                } else if (moment.accepted()) {
                    long start = waitingSince.micros();
                    stalls.add(new Stall(shard, start, Duration.of(moment.micros() - start, ChronoUnit.MICROS)));
                    waitingSince = null;
                }
            }
        });
        return stalls;
    }
}
