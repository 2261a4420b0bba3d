package larkspur.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import larkspur.transport.Headers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One row for each request that has passed its fence. Rows are never changed or deleted. */
record CallTable(Database database) {
    static final String LOOK_UP = "lookup";

    /** Somebody may edit an origin at the provider, and nodes can't read a list that has a malformed position. */
    private static final Pattern ORIGIN =
            Pattern.compile("[!-~]{1,190} [0-9a-f]{8}-[0-9a-f]{8}-[0-9a-f]{16}-[0-9a-f]{8}-[0-9a-f]{16}");

    private static final int MOST_PAGE_ROWS = 300;

    private static final int MOST_LOOK_UP_ROWS = 1000;

    /** Half of what a node reads of one answer. */
    private static final int FULL_PAGE_BYTES = 128 << 10;

    private static final String WITH_VERDICTS = """
             FROM calls c LEFT JOIN keys k ON (k.key, k.order_id, k.operation) = (c.key, c.order_id, c.operation)
            """;

    /**
     * The nodes take an undo to be of the latest such call before it. After a restore an undo may be settled only once the next such call has
     * been put back, so it is listed just before that one. It stays behind what else concerns its own call, such as a resume.
     */
    private static final String BEFORE_NEXT_CALL = """
            SELECT lpad((min(later.version) - 1)::text, 19, '0') || '~'
            FROM keys undone JOIN keys later USING (order_id, operation)
            WHERE undone.key = k.of_key AND undone.verdict IS NOT NULL AND later.verdict IS NOT NULL
                AND later.version > undone.version AND later.version < k.version""";

    private record Listed(String cursor, String json) {}

    /** Checks the request's fence and stores its position, as one step that is durable on return. */
    void admit(Headers headers, String operation, String key, JsonNode body) {
        String caller = headers.get("caller");
        String position = headers.get("position");
        @Nullable
        Object[] row = {
            caller,
            position,
            Input.nameIn(body, "order"),
            Input.customerIn(body),
            key,
            operation,
            Input.optionalAmountIn(body),
            Input.optionalNameIn(body, "currency"),
            Input.optionalNameIn(body, "client_key_digest"),
            Input.optionalNameIn(body, "reason"),
            Input.optionalMemoIn(body)
        };
        String answered = headers.get("answered");
        Optional<FenceTable.Refusal> refusal = database.transact(tx -> {
            if (caller == null && position == null) {
                FenceTable.requireNoFencedCluster(tx);
            } else {
                String name = Input.name("Caller", caller);
                FenceTable.requireFence(tx, name, Input.name("Position", position));
                if (answered != null && !hasRow(tx, name, Input.name("Answered", answered))) {
                    return Optional.of(FenceTable.dropAfterLoss(tx, name));
                }
            }
            tx.run("""
                    INSERT INTO calls (caller, position, order_id, customer, key, operation, amount, currency,
                                       client_key_digest, reason, memo)
                    VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)""", row);
            return Optional.empty();
        });
        if (refusal.isPresent()) {
            throw refusal.get();
        }
    }

    /** A row that was found again doesn't count, since others were lost with it. */
    private static boolean hasRow(Database.Transaction tx, String caller, String position) {
        return !tx.query(
                        "SELECT FROM calls WHERE caller = ? AND position = ? AND was_lost IS NULL LIMIT 1",
                        _ -> true,
                        caller,
                        position)
                .isEmpty();
    }

    /** Lists a call that the provider has and the database has lost, without a key of its own. */
    void putBack(Attempt lost, String order, String customer) {
        var _ = database.query(
                "INSERT INTO calls (order_id, customer, key, operation) VALUES (?, ?, ?, ?)",
                _ -> true,
                order,
                customer,
                lost.key(),
                lost.operation().word());
    }

    Optional<String> originOf(Call call) {
        return database
                .query(
                        "SELECT caller || ' ' || position FROM calls WHERE order_id = ? AND key = ? AND caller IS NOT NULL ORDER BY id DESC LIMIT 1",
                        row -> row.getString(1),
                        call.order(),
                        call.key())
                .stream()
                .findFirst();
    }

    /** A call's row is committed before the provider hears of it, so one without a row has been lost. */
    static void listLost(Database.Transaction tx, List<Plans.Found> calls) {
        List<Plans.Found> usable = calls.stream()
                .filter(call -> ORIGIN.matcher(call.origin()).matches())
                .toList();
        if (!usable.isEmpty()) {
            tx.run("""
                    INSERT INTO calls (caller, position, order_id, customer, key, operation, amount, currency, client_key_digest, was_lost)
                    SELECT split_part(origin, ' ', 1), split_part(origin, ' ', 2), "order", customer, key, lower(operation), amount, currency,
                        "clientKeyDigest", true
                    FROM json_to_recordset(?::json) AS found (
                        origin text, "order" text, customer text, key text, operation text, amount bigint, currency text, "clientKeyDigest" text)
                    WHERE NOT EXISTS (SELECT FROM calls WHERE order_id = found."order" AND key = found.key AND caller IS NOT NULL)""", JsonMapper.shared().writeValueAsString(usable));
        }
    }

    Optional<Plans.Amount> lastAmount(String order, Operation operation) {
        return database
                .query(
                        "SELECT amount, currency FROM calls WHERE order_id = ? AND operation = ? AND amount IS NOT NULL"
                                + " AND currency IS NOT NULL ORDER BY id DESC LIMIT 1",
                        row -> new Plans.Amount(row.getLong(1), row.getString(2)),
                        order,
                        operation.word())
                .stream()
                .findFirst();
    }

    boolean hasKeyWith(String order, String text) {
        return !database.query(
                        "SELECT FROM calls WHERE order_id = ? AND strpos(key, ?) > 0 LIMIT 1", _ -> true, order, text)
                .isEmpty();
    }

    Optional<String> firstMemo(String order, String text) {
        return database
                .query(
                        "SELECT memo FROM calls WHERE order_id = ? AND strpos(key, ?) > 0 AND memo IS NOT NULL ORDER BY id LIMIT 1",
                        row -> row.getString(1),
                        order,
                        text)
                .stream()
                .findFirst();
    }

    /**
     * The answer to a look-up. A key that changes gets a higher version, so it may come on two pages, and is never skipped.
     *
     * @param cursor null for a node that takes no pages, and "" for the first page
     */
    ObjectNode ofOrder(String order, @Nullable String cursor) {
        List<Listed> rows = database.query(
                """
                SELECT * FROM (
                    SELECT (coalesce(CASE WHEN k.of_key IS NOT NULL AND max(c.reason) IS NULL THEN (""" + BEFORE_NEXT_CALL + """
                    ) END, '')
                        || lpad(coalesce(k.version, 0)::text, 19, '0') || ' ' || c.key || ' ' || c.operation) COLLATE "C" AS place,
                        jsonb_strip_nulls(jsonb_build_object(
                            'key', c.key, 'operation', c.operation, 'reason', max(c.reason), 'memo', max(c.memo),
                            'amount', max(c.amount)::text))
                            || coalesce(k.verdict, '{}')""" + WITH_VERDICTS + """
                    WHERE c.order_id = ? AND c.operation <> ? GROUP BY c.key, c.operation, k.version, k.of_key, k.verdict) listed
                WHERE place > ? ORDER BY place LIMIT ?::int""",
                row -> new Listed(row.getString(1), row.getString(2)),
                order,
                LOOK_UP,
                cursor == null ? "" : cursor,
                cursor == null ? null : MOST_LOOK_UP_ROWS);
        ObjectNode answer = JsonMapper.shared().createObjectNode();
        ArrayNode verdicts = answer.putArray("verdicts");
        ArrayNode unanswered = answer.putArray("unanswered");
        int bytes = 0;
        for (Listed row : rows) {
            JsonNode call = JsonMapper.shared().readTree(row.json);
            (call.has("result") ? verdicts : unanswered).add(call);
            bytes += row.json.getBytes(UTF_8).length;
            if (cursor != null
                    && (bytes >= FULL_PAGE_BYTES || verdicts.size() + unanswered.size() == MOST_LOOK_UP_ROWS)) {
                return answer.put("next_cursor", row.cursor);
            }
        }
        return answer;
    }

    /**
     * One page of a caller's rows above a position. Many rows can share a position, so a cursor is the id of the last row read.
     *
     * @param reason unless it is empty, the page keeps only the rows that have it. So a rare reason makes no statement slow
     */
    ObjectNode ofCaller(String caller, String after, String cursor, String reason) {
        Input.require(cursor.matches("\\d{0,18}"), "cursor must be the next_cursor of an earlier page");
        long lastId = cursor.isEmpty() ? Long.MAX_VALUE : Long.parseLong(cursor);
        List<Listed> rows = database.query(
                """
                SELECT c.id, jsonb_strip_nulls(jsonb_build_object(
                    'position', position, 'order', c.order_id, 'customer', customer, 'key', c.key,
                    'operation', c.operation, 'amount', amount, 'currency', currency,
                    'client_key_digest', client_key_digest, 'reason', reason, 'memo', memo, 'verdict', verdict))""" + WITH_VERDICTS + """
                WHERE caller = ? AND (position, c.id) > (coalesce((SELECT position FROM calls WHERE id = ?), ?), ?)
                ORDER BY position, c.id LIMIT ?""",
                row -> new Listed(row.getString(1), row.getString(2)),
                caller,
                lastId,
                after,
                lastId,
                MOST_PAGE_ROWS);
        ObjectNode page = JsonMapper.shared().createObjectNode();
        ArrayNode calls = page.putArray("calls");
        int bytes = 0;
        for (Listed row : rows) {
            JsonNode call = JsonMapper.shared().readTree(row.json);
            if (reason.isEmpty() || reason.equals(call.path("reason").asString(""))) {
                calls.add(call);
                bytes += row.json.getBytes(UTF_8).length;
            }
            if (bytes >= FULL_PAGE_BYTES || (rows.size() == MOST_PAGE_ROWS && row.equals(rows.getLast()))) {
                return page.put("next_cursor", row.cursor);
            }
        }
        return page.putNull("next_cursor");
    }
}
