package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P20;

import java.util.Map;
import java.util.TreeMap;

/** P20's sums: for each time that a SKU's stock was set, the units sold, less those that came back from earlier settings. */
final class Sales {
    private record Sum(long stocked, long sold) {}

    /** By SKU, and then by which of its settings it is, from 1. All regions record the same settings in the same order. */
    private final Map<String, Map<Integer, Sum>> sums = new TreeMap<>();

    void count(String sku, int setting, long stocked, long sold) {
        sums.computeIfAbsent(sku, _ -> new TreeMap<>())
                .merge(setting, new Sum(stocked, sold), (old, more) -> new Sum(stocked, old.sold + more.sold));
    }

    void add(Sales other) {
        other.sums.forEach(
                (sku, settings) -> settings.forEach((setting, sum) -> count(sku, setting, sum.stocked, sum.sold)));
    }

    void conclude(Findings findings) {
        sums.forEach((sku, settings) -> settings.forEach((setting, sum) -> {
            if (sum.sold > sum.stocked) {
                findings.flag(
                        P20,
                        "%s was set to %d units (its setting number %d), but %d were then confirmed"
                                .formatted(sku, sum.stocked, setting, sum.sold));
            }
        }));
    }
}
