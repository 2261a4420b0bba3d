package larkspur.simulators;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import larkspur.simulators.Store.Table;
import larkspur.transport.Exchange;
import org.jspecify.annotations.Nullable;

/**
 * The region whose books hold the free units. What it grants to a branch is off the books before the branch hears of it,
 * and comes back only when the branch reports a higher balance. So a crash or a lost reply can delay a sale, and never doubles one.
 */
final class StockKeeper implements Stockroom {
    private static final String LAST_SETTING = "setting";

    private static final int LONGEST_FIELD = 255;

    private final Books books;
    private final Regions regions;

    StockKeeper(Books books, Regions regions) {
        this.books = books;
        this.regions = regions;
    }

    @Override
    public void check(Map<String, Long> units, Consumer<Availability> then) {
        then.accept(has(units) ? Availability.IN_STOCK : Availability.LACKING);
    }

    @Override
    public void catchUp(Consumer<Availability> then) {
        then.accept(Availability.IN_STOCK);
    }

    @Override
    public @Nullable String shortLines(List<Contents.Line> lines) {
        String named = allot(lines).shortLines();
        return Calls.given(
                named.length() <= LONGEST_FIELD ? named : named.substring(0, named.lastIndexOf(',', LONGEST_FIELD)));
    }

    @Override
    public @Nullable Part partOf(List<Contents.Line> lines) {
        Part part = allot(lines);
        return part.shortLines().length() <= LONGEST_FIELD
                        && part.units().values().stream().anyMatch(units -> units > 0)
                ? part
                : null;
    }

    /** Earlier lines come first, if several have one SKU. */
    private Part allot(List<Contents.Line> lines) {
        Map<String, Long> taken = new TreeMap<>();
        StringJoiner named = new StringJoiner(",");
        for (int index = 0; index < lines.size(); index++) {
            Contents.Line line = lines.get(index);
            Long free = books.freeUnits(line.sku());
            long left = free == null ? Long.MAX_VALUE : Math.max(0, free - taken.getOrDefault(line.sku(), 0L));
            taken.merge(line.sku(), Math.min(left, line.quantity()), Long::sum);
            if (left < line.quantity()) {
                named.add(index + ":" + left);
            }
        }
        return new Part(taken, named.toString());
    }

    void set(String sku, @Nullable Long units, Instant now) {
        books.setCounter(LAST_SETTING, books.nextSeq());
        books.setStock(sku, units, units, now);
        for (int region = 0; region < regions.count(); region++) {
            books.setCounter(balanceOf(region, sku), 0);
        }
    }

    void serve(Exchange exchange) {
        Round round = Json.parse(exchange.request().body(), Round.class);
        if (round.balances() == null
                || round.baskets() == null
                || round.questions() == null
                || round.balances().containsValue(null)
                || round.baskets().stream().anyMatch(basket -> basket == null || basket.containsValue(null))) {
            throw new BadInput("this path is for the warehouse's other regions");
        }
        String lastRound = "round/" + round.region();
        long lastSetting = books.counter(LAST_SETTING);
        if (round.number() <= books.counter(lastRound) || round.setting() > lastSetting) {
            throw new BadInput(
                    "this round was overtaken, or the data folder of one region was replaced without the others'");
        }
        books.setCounter(lastRound, round.number());
        if (round.setting() < lastSetting) {
            books.afterWritten(() ->
                    exchange.respond(Answers.json(new Reply(settings(round.setting() + 1, lastSetting), List.of()))));
            return;
        }
        round.balances()
                .forEach((sku, balance) ->
                        move(round.region(), sku, balance - books.counter(balanceOf(round.region(), sku))));
        List<Boolean> granted = new ArrayList<>();
        for (Map<String, Long> basket : round.baskets()) {
            granted.add(has(basket));
            if (granted.getLast() && !round.questions().contains(granted.size() - 1)) {
                basket.forEach((sku, units) -> move(round.region(), sku, -units));
            }
        }
        books.afterWritten(() -> exchange.respond(Answers.json(new Reply(List.of(), granted))));
    }

    /** One chunk of them. The branch asks again until it has all. */
    private List<LedgerLine.StockSet> settings(long first, long last) {
        return books.chunksOf(Table.STOCK_LEDGER, first, last).findFirst().orElseThrow().stream()
                .map(line -> Json.MAPPER.readValue(line, LedgerLine.StockSet.class))
                .toList();
    }

    private boolean has(Map<String, Long> basket) {
        for (Map.Entry<String, Long> units : basket.entrySet()) {
            Long free = books.freeUnits(units.getKey());
            if (free != null && Math.max(0, free) < units.getValue()) {
                return false;
            }
        }
        return true;
    }

    private void move(int region, String sku, long units) {
        if (units != 0) {
            books.addFreeUnits(sku, units);
            books.setCounter(balanceOf(region, sku), books.counter(balanceOf(region, sku)) + units);
        }
    }

    private static String balanceOf(int region, String sku) {
        return "balance/" + region + "/" + sku;
    }
}
