package larkspur.simulators;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.transport.HttpResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A region that asks the keeper for limited SKUs, in rounds, one at a time. The free units in its books are only its
 * balance: 0 when a SKU is set, less what it reserves, plus what it releases. With one round in flight, each grant has been
 * used or dropped by the time the next balance is read, and a balance is written before it is sent.
 */
final class StockBranch implements Stockroom {
    private static final Logger LOG = LoggerFactory.getLogger(StockBranch.class);
    private static final String LAST_SETTING = "setting";
    private static final String LAST_ROUND = "round";
    private static final int LINES_IN_A_ROUND = 1_000;
    /** Bounds the keeper's packets, however many orders want its stock. */
    private static final Duration GAP = Duration.ofMillis(4);

    private static final Duration GAP_AFTER_FAILURE = Duration.ofMillis(100);

    private record Want(Map<String, Long> units, boolean question, Consumer<Availability> then) {}

    private final Loop loop;
    private final Books books;
    private final Peers peers;
    private final int region;
    /** The desk bounds it, with the calls that it holds. */
    private final Deque<Want> waiting = new ArrayDeque<>();

    private final SequencedSet<String> unreported = new LinkedHashSet<>();
    /** Until then, any SKU may have become limited while this process was down. */
    private boolean heardSinceStart;

    private boolean busy;
    private boolean failing;

    StockBranch(Loop loop, Books books, Peers peers, int region) {
        this.loop = loop;
        this.books = books;
        this.peers = peers;
        this.region = region;
        unreported.addAll(books.limitedSkus());
        books.onUnitsMoved(sku -> {
            unreported.add(sku);
            wake();
        });
        loop.execute(this::wake);
    }

    @Override
    public void check(Map<String, Long> units, Consumer<Availability> then) {
        askIfLimited(new Want(units, false, then));
    }

    @Override
    public void look(Map<String, Long> units, Consumer<Availability> then) {
        askIfLimited(new Want(units, true, then));
    }

    private void askIfLimited(Want want) {
        if (heardSinceStart && limited(want.units()).isEmpty()) {
            want.then().accept(Availability.IN_STOCK);
        } else {
            ask(want);
        }
    }

    @Override
    public void catchUp(Consumer<Availability> then) {
        ask(new Want(Map.of(), true, then));
    }

    private void ask(Want want) {
        waiting.add(want);
        wake();
    }

    private void wake() {
        if (!busy && !(waiting.isEmpty() && unreported.isEmpty())) {
            busy = true;
            loop.execute(this::beginRound);
        }
    }

    private void beginRound() {
        Map<String, Long> balances = new HashMap<>();
        while (!unreported.isEmpty() && balances.size() < LINES_IN_A_ROUND) {
            String sku = unreported.removeFirst();
            balances.compute(sku, (_, _) -> books.freeUnits(sku));
        }
        List<Want> wants = new ArrayList<>();
        List<Map<String, Long>> baskets = new ArrayList<>();
        Set<Integer> questions = new TreeSet<>();
        // Releases go first, or a basket could be refused for units that this region has given back.
        for (int lines = 0;
                unreported.isEmpty() && !waiting.isEmpty() && lines < LINES_IN_A_ROUND;
                lines += 1 + baskets.getLast().size()) {
            wants.add(waiting.remove());
            if (wants.getLast().question()) {
                questions.add(baskets.size());
            }
            baskets.add(limited(wants.getLast().units()));
        }
        books.setCounter(LAST_ROUND, books.counter(LAST_ROUND) + 1);
        Round round =
                new Round(region, books.counter(LAST_ROUND), books.counter(LAST_SETTING), balances, baskets, questions);
        books.afterWritten(() -> peers.ask(Regions.KEEPER, "POST", Simulator.ROUND, Json.bytes(round), answer -> {
            // Whatever the keeper granted may go unused, so the next round says what did.
            baskets.forEach(basket -> unreported.addAll(basket.keySet()));
            endRound(round, wants, answer);
            loop.schedule(failing ? GAP_AFTER_FAILURE : GAP, () -> {
                busy = false;
                wake();
            });
        }));
    }

    private void endRound(Round round, List<Want> wants, HttpResponse answer) {
        if (answer.status() != 200 && !failing) {
            LOG.warn("Refusing to reserve limited stock until its keeper answers: status {}", answer.status());
        }
        failing = answer.status() != 200;
        if (failing) {
            unreported.addAll(round.balances().keySet());
            wants.addAll(waiting);
            waiting.clear();
            wants.forEach(want -> want.then().accept(Availability.UNKNOWN));
            return;
        }
        Reply reply = Json.MAPPER.readValue(answer.body(), Reply.class);
        if (reply.settings().isEmpty()) {
            heardSinceStart = true;
            for (int i = 0; i < wants.size(); i++) {
                wants.get(i).then().accept(reply.granted().get(i) ? Availability.IN_STOCK : Availability.LACKING);
            }
            return;
        }
        for (LedgerLine.StockSet setting : reply.settings()) {
            books.setStock(setting.sku(), setting.units(), setting.units() == null ? null : 0L, setting.setAt());
            books.setCounter(LAST_SETTING, setting.seq());
        }
        unreported.addAll(round.balances().keySet());
        wants.reversed().forEach(waiting::addFirst);
    }

    private Map<String, Long> limited(Map<String, Long> units) {
        Map<String, Long> limited = new HashMap<>(units);
        limited.keySet().removeIf(sku -> books.freeUnits(sku) == null);
        return limited;
    }
}
