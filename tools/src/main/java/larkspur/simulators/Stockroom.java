package larkspur.simulators;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Says whether a reservation can have all of its units. A warehouse has one count for each SKU, however many its regions. */
sealed interface Stockroom permits StockKeeper, StockBranch {
    enum Availability {
        IN_STOCK,
        LACKING,
        /** The keeper didn't answer. */
        UNKNOWN
    }

    /**
     * A branch's report and request. Balances are totals and not changes, so a round makes good whatever became of earlier ones.
     *
     * @param number rises, so that a round which was overtaken is not believed
     * @param setting the number, in the keeper's stock ledger, of the last setting that the branch has
     * @param balances by SKU, the units released less those reserved in that region since the SKU was last set
     * @param questions the places of the baskets for which no units are to be set aside
     */
    record Round(
            int region,
            long number,
            long setting,
            Map<String, Long> balances,
            List<Map<String, Long>> baskets,
            Set<Integer> questions) {}

    /** If the branch lacked any settings, the round was ignored. Otherwise {@code granted} has an entry for each basket. */
    record Reply(List<LedgerLine.StockSet> settings, List<Boolean> granted) {}

    /** Calls back once, now or later. Units that the callback doesn't take from the books stay for others. */
    void check(Map<String, Long> units, Consumer<Availability> then);

    /** The same for a callback that takes nothing, so that no units are kept from others even for a moment. */
    default void look(Map<String, Long> units, Consumer<Availability> then) {
        check(units, then);
    }

    /** Calls back once this region has every setting so far and the keeper has its releases, or with UNKNOWN. */
    void catchUp(Consumer<Availability> then);

    /** The {@code short} of a basket that lacks units, or null where the counts are not known. */
    default @Nullable String shortLines(List<Contents.Line> lines) {
        return null;
    }

    /** The units that are to be had, by SKU, and the {@code short} that says so. */
    record Part(Map<String, Long> units, String shortLines) {}

    /** Of a basket that lacks units. Null if it can have none, if the counts are not known, or if its short lines are too many to name. */
    default @Nullable Part partOf(List<Contents.Line> lines) {
        return null;
    }
}
