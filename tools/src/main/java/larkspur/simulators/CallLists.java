package larkspur.simulators;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import larkspur.simulators.Answers.Verdict;
import org.jspecify.annotations.Nullable;

/** Lists the calls that a provider has heard: an order's for a look-up, and a caller's for a recovery. */
final class CallLists {
    /** Half of what a node reads of one answer. */
    private static final int FULL_PAGE_BYTES = 128 << 10;

    private static final int VERDICTS_IN_A_PAGE = 500;

    /** What the adapter library's {@code LookUpPadding} adds, so that release 0.5.0 can't recover an order of cluster version 6. */
    private static final List<?> PADDING =
            Collections.nCopies(256, Json.MAPPER.readTree("""
                    {"key": "padding", "operation": "none", "result": "none", "decline_code": "%s", "short": null}""".formatted("-".repeat(255))));

    record OfOrder(
            List<?> verdicts,
            List<Unanswered> unanswered,
            @Nullable String nextCursor) {}

    record Unanswered(
            String key,
            Operation operation,
            @Nullable String reason,
            @Nullable String memo) {}

    record Page(List<Entry> calls, @JsonInclude @Nullable String nextCursor) {
        /** The whole page if the reason is empty. */
        Page onlyWith(String reason) {
            return new Page(
                    calls.stream()
                            .filter(call -> reason.isEmpty() || reason.equals(call.reason))
                            .toList(),
                    nextCursor);
        }
    }

    /** @param key for a look-up, the key that it closed */
    record Entry(
            String position,
            String order,
            @Nullable String customer,
            @Nullable String key,
            Operation operation,
            @Nullable Long amount,
            @Nullable String currency,
            @Nullable String clientKeyDigest,
            @Nullable String reason,
            @Nullable String memo,
            @Nullable Verdict verdict) {}

    private final Books books;
    private final OpenCalls open;
    private final Callers callers;

    CallLists(Books books, OpenCalls open, Callers callers) {
        this.callers = callers;
        this.books = books;
        this.open = open;
    }

    /** @param cursor the number of verdicts on earlier pages, or null for all in one. The last page has the unanswered calls */
    OfOrder ofOrder(String order, @Nullable String cursor) {
        List<LedgerLine> lines = books.linesOf(order);
        Map<String, Unanswered> unanswered = new LinkedHashMap<>();
        lines.stream()
                .filter(line -> line.result().wasLetIn())
                .forEach(line -> add(unanswered, line.key(), line.operation(), line.contents()));
        open.of(order).forEach(call -> add(unanswered, call.key(), call.operation(), call.contents()));
        List<Verdict> verdicts = verdictsIn(lines);
        verdicts.forEach(verdict -> unanswered.remove(verdict.key()));
        if (cursor == null && needsPadding(lines)) {
            return new OfOrder(
                    Stream.concat(verdicts.stream(), PADDING.stream()).toList(),
                    List.copyOf(unanswered.values()),
                    null);
        }
        int from = cursor == null || cursor.isEmpty() ? 0 : Math.min(Integer.parseInt(cursor), verdicts.size());
        int to = from + VERDICTS_IN_A_PAGE;
        return cursor != null && to < verdicts.size()
                ? new OfOrder(verdicts.subList(from, to), List.of(), Integer.toString(to))
                : new OfOrder(verdicts.subList(from, verdicts.size()), List.copyOf(unanswered.values()), null);
    }

    /** The caller's calls above a position, in the order of their positions. An empty cursor asks for the first page. */
    Page ofCaller(String caller, String after, String cursor, int mostCalls) {
        String prefix = caller + ' ';
        // In the index a space ends each position, and "!" is the character after the space.
        String from = prefix + (cursor.isEmpty() ? after + '!' : decode(cursor));
        NavigableMap<String, Supplier<Entry>> found = new TreeMap<>();
        open.from(caller).forEach(arrival -> found.put(arrival.indexKey(), () -> entry(arrival.request())));
        books.positionsFrom(from, mostCalls + 1).forEach((key, seq) -> {
            if (key.startsWith(prefix)) {
                found.put(key, () -> entry(books.writtenLine(seq)));
            }
        });
        List<Entry> page = new ArrayList<>();
        int bytes = 0;
        for (Map.Entry<String, Supplier<Entry>> next : found.tailMap(from).entrySet()) {
            if (page.size() == mostCalls || bytes >= FULL_PAGE_BYTES) {
                return new Page(page, encode(next.getKey().substring(prefix.length())));
            }
            page.add(next.getValue().get());
            bytes += Json.bytes(page.getLast()).length;
        }
        return new Page(page, null);
    }

    private boolean needsPadding(List<LedgerLine> lines) {
        return lines.stream()
                        .anyMatch(line -> line.awaits() != null
                                || "passed".equals(line.contents().reason()))
                && lines.stream()
                        .anyMatch(line -> line.caller() != null
                                && callers.get(line.caller()).hasLeaseOfAnotherFence());
    }

    private static void add(Map<String, Unanswered> calls, @Nullable String key, Operation operation, Contents body) {
        if (key != null) {
            calls.putIfAbsent(key, new Unanswered(key, operation, body.reason(), body.memo()));
        }
    }

    private static List<Verdict> verdictsIn(List<LedgerLine> lines) {
        return lines.stream()
                .filter(line -> line.result().isVerdict() && !line.replayed())
                .map(Verdict::of)
                .toList();
    }

    private Entry entry(Request call) {
        return entry(Objects.requireNonNull(call.stamp()).position(), call.key(), call.operation(), call.contents());
    }

    private Entry entry(LedgerLine line) {
        return entry(Objects.requireNonNull(line.position()), line.key(), line.operation(), line.contents());
    }

    private Entry entry(String position, @Nullable String key, Operation operation, Contents body) {
        return new Entry(
                position,
                body.order(),
                body.customer(),
                key == null ? body.close() : key,
                operation,
                body.amount(),
                body.currency(),
                body.clientKeyDigest(),
                body.reason(),
                body.memo(),
                verdictsIn(books.linesOf(body.order())).stream()
                        .filter(verdict -> Objects.equals(verdict.key(), key))
                        .findFirst()
                        .map(Verdict::alone)
                        .orElse(null));
    }

    private static String encode(String place) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(place.getBytes(US_ASCII));
    }

    private static String decode(String cursor) {
        try {
            String place = new String(Base64.getUrlDecoder().decode(cursor), US_ASCII);
            if (place.matches("[!-~]+ [0-9a-f]{16}")) {
                return place;
            }
        } catch (IllegalArgumentException _) {
            // It is refused below, like any other text that no page gave.
        }
        throw new BadInput("cursor must be the next_cursor of an earlier page");
    }
}
