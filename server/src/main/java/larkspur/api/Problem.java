package larkspur.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import larkspur.events.PackedBasket;
import larkspur.intake.changes.Refunds;
import larkspur.intake.changes.Shipments;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** An error in RFC 9457's form. Thrown only to leave the reading of a request, so it has no stack trace. */
final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_ECHO_CHARS = 200;
    /** A name and not a link, so that it is the same from every node. */
    private static final String TYPE_PREFIX = "urn:larkspur:problem:";

    private static final Pattern UNPRINTABLE = Pattern.compile("\\p{C}");
    private static final Map<Integer, String> TITLES = Map.ofEntries(
            Map.entry(400, "Bad Request"),
            Map.entry(401, "Unauthorized"),
            Map.entry(403, "Forbidden"),
            Map.entry(404, "Not Found"),
            Map.entry(405, "Method Not Allowed"),
            Map.entry(408, "Request Timeout"),
            Map.entry(409, "Conflict"),
            Map.entry(413, "Content Too Large"),
            Map.entry(414, "URI Too Long"),
            Map.entry(415, "Unsupported Media Type"),
            Map.entry(422, "Unprocessable Content"),
            Map.entry(426, "Upgrade Required"),
            Map.entry(431, "Request Header Fields Too Large"),
            Map.entry(500, "Internal Server Error"),
            Map.entry(503, "Service Unavailable"));

    private static final int LONGEST_SPELL_SECONDS = 5;
    /** The Java client then has time for one more try. */
    private static final int LONGEST_PAUSE_SECONDS = 9;

    /** By Retry-After, less one. A node may send more of these than of anything else. */
    private static final List<HttpResponse> SHED = IntStream.rangeClosed(1, LONGEST_PAUSE_SECONDS)
            .mapToObj(seconds -> new Problem(
                            503, "overloaded", "The cluster is overloaded, and this try did nothing. Send it again.")
                    .notExecuted()
                    .toResponse()
                    .with("retry-after", Integer.toString(seconds)))
            .toList();

    private final int status;
    private final String code;
    private @Nullable String field;
    private transient Headers headers =
            Headers.of("content-type", "application/problem+json", "cache-control", "no-store");
    private boolean notExecuted;
    private int minRetrySeconds;
    private int maxRetrySeconds;

    Problem(int status, String code, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.code = code;
    }

    /** The cause continues a sentence that begins with the field's name. */
    static Problem invalid(String field, String cause) {
        return new Problem(400, "invalid_request", echo(field) + " " + cause + ".").in(echo(field));
    }

    /** For a request about one order, whose refusal may name a part of it. */
    static Problem of(Request request, Reply reply) {
        int entry = reply.getRefusedEntry();
        return switch (reply.getRefusal()) {
            case LIMIT_REACHED ->
                new Problem(
                                409,
                                "limit_reached",
                                "This customer can have %d more under the claim '%s'. No order was made."
                                        .formatted(
                                                reply.getUnitsLeft(),
                                                echo(PackedBasket.of(request.getPlace()
                                                                .getBasket())
                                                        .claims()
                                                        .get(entry)
                                                        .getName())))
                        .in("claims");
            case NO_SUCH_LINE ->
                new Problem(409, "no_such_line", "The order has no line %d. Lines count from 0.".formatted(entry))
                        .in("lines");
            case TOO_MANY_UNITS ->
                new Problem(
                                409,
                                "too_many_units",
                                "Line %d has %d %s left to %s."
                                        .formatted(
                                                entry,
                                                reply.getUnitsLeft(),
                                                reply.getUnitsLeft() == 1 ? "unit" : "units",
                                                request.hasRefund() ? "refund" : "ship"))
                        .in("lines");
            case NOT_AMENDABLE ->
                new Problem(
                                409,
                                "not_amendable",
                                "%s %s. Nothing has changed."
                                        .formatted(reply.getRefusedField(), reply.getRefusalCause()))
                        .in(reply.getRefusedField());
            case WAIT_PASSED ->
                reply.getAddressNotKept()
                        ? new Problem(
                                409,
                                "address_not_kept",
                                "The wait was passed with such an amendment, but an erasure or a restore has removed its address. So it is unknown whether this request has the same one.")
                        : of(reply.getRefusal());
            default -> of(reply.getRefusal());
        };
    }

    static Problem notFound(String detail) {
        return new Problem(404, "not_found", detail);
    }

    static Problem unavailable(String detail) {
        return new Problem(503, "unavailable", detail).retryAfter(1, 3);
    }

    static Problem unreadable(int status, String cause) {
        String code = switch (status) {
            case 400 -> "invalid_request";
            case 408 -> "request_timeout";
            case 426 -> "tls_required";
            default -> "too_large";
        };
        return new Problem(status, code, cause);
    }

    static Problem of(Cluster.Undecided undecided) {
        String advice = " Nothing is decided: send the request again, with the same Idempotency-Key if it has one.";
        return switch (undecided) {
            case OVERLOADED -> new Problem(503, "overloaded", "The cluster is overloaded." + advice).retryAfter(1, 3);
            case UNAVAILABLE -> unavailable("A shard did not answer." + advice);
            case CLOSED ->
                unavailable(
                        "A shard is closed, since its data is old or may be old. 'larkspur status' says why." + advice);
            case FILE_ABSENT ->
                unavailable(
                        "This needs older orders, whose files the node is still fetching. 'larkspur status' says how much is left."
                                + advice);
        };
    }

    /** Clients that come back soon multiply the load, so the longer it has lasted, the longer they are told to wait. */
    static HttpResponse shed(Duration spell, RandomGenerator random) {
        int least = Math.clamp(spell.toSeconds(), 1, LONGEST_SPELL_SECONDS);
        return SHED.get(random.nextInt(least - 1, Math.min(3 * least, LONGEST_PAUSE_SECONDS)));
    }

    static Problem of(Refusal refusal) {
        return switch (refusal) {
            case NOT_FOUND -> notFound("This customer has no such order.");
            case ORDER_UNKNOWN ->
                new Problem(
                                503,
                                "order_unknown",
                                "The cluster has no order with this id. Either the id is wrong, or a restore or old data folders have lost the order. If it was accepted, tell an operator, or place it again under its Idempotency-Key.")
                        .retryAfter(5, 30);
            case KEY_REUSED -> keyReused("an order, a card, a refund or a shipment");
            case NOT_A_REPEAT -> invalid(IdempotencyKey.NAME, "can't be used for a new order");
            case KEY_EXPIRED ->
                new Problem(
                                422,
                                "key_expired",
                                "This Idempotency-Key has expired, and one of the customer's archived orders was, or may have been, placed under it. Look for that order in the customer's list before you use a new key.")
                        .in(IdempotencyKey.NAME);
            case BACKLOG_FULL -> refused("backlog_full", "Too many orders are waiting to settle.");
            case WAITING_FULL ->
                refused("waiting_full", "Too many orders are in their waits. Orders without waits are still accepted.");
            case STORAGE_FULL -> refused("storage_full", "There is no room to store the order.");
            case STALE_TOKEN ->
                new Problem(
                        409,
                        "stale_token",
                        "This try may have been sent before its Idempotency-Key was refused, so it has changed nothing. Send it again with the Fencing-Token header of this answer.");
            case NOT_RECORDED ->
                new Problem(
                                503,
                                "unavailable",
                                "The shard can neither take the request nor record its refusal, as when its disk is full. Nothing is decided: send it again later, with the same Idempotency-Key.")
                        .retryAfter(5, 30);
            case NOT_CHARGED -> new Problem(409, "not_charged", "Only an order that has been charged can be refunded.");
            case REFUND_TOO_LARGE ->
                new Problem(
                        409,
                        "refund_too_large",
                        "The order's refunds, pending ones included, would come to more than its total.");
            case LIMIT_REACHED, NO_SUCH_LINE, TOO_MANY_UNITS, NOT_AMENDABLE ->
                throw new IllegalArgumentException(refusal + " needs its reply");
            case NOT_OWED ->
                new Problem(
                        409,
                        "not_owed",
                        "The refunds in retry_of must be among the order's owed_refunds, and owe at least this amount"
                                + " together. One that a bank has just sent back is listed there within about a minute.");
            case TOO_MANY_REFUNDS ->
                new Problem(
                        409,
                        "too_many_refunds",
                        "An order can have at most " + Refunds.MOST_PER_ORDER
                                + " refunds, whose lines, reasons and metadata together take at most "
                                + (Refunds.MOST_BYTES >> 10) + " KiB.");
            case NO_SUCH_WAIT -> new Problem(404, "no_such_wait", "The order has no wait of this name.").in("name");
            case WAIT_CLOSED ->
                new Problem(
                        409, "wait_closed", "The order has been cancelled, or has ended before this wait was passed.");
            case WAIT_PASSED ->
                new Problem(
                        409,
                        "wait_passed",
                        "The wait has been passed already, or has timed out, without this amendment. Read the order to see what it goes on with.");
            case NO_SHORTAGE ->
                new Problem(409, "no_shortage", "The warehouse has reported no shortage of this order's goods.");
            case NO_CARD_NEEDED ->
                new Problem(
                        409,
                        "no_card_needed",
                        "The order is not waiting for another card. Read it to see how its payment stands.");
            case NOT_CONFIRMED -> new Problem(409, "not_confirmed", "Only a confirmed order takes a shipment.");
            case TOO_MANY_SHIPMENTS ->
                new Problem(
                        409,
                        "too_many_shipments",
                        "An order can have at most " + Shipments.MOST_PER_ORDER
                                + " shipments. One with over 75 bytes of text counts as several.");
            case NOT_ERASABLE ->
                new Problem(
                        409,
                        "not_erasable",
                        "One of the customer's orders is unfinished, or has a dead letter, a failed capture, or a pending refund or shipment. This request has erased nothing.");
            case NOT_CANCELLABLE ->
                new Problem(
                        409,
                        "not_cancellable",
                        "The order is confirmed or rejected already, so it can't be cancelled.");
            case NOT_NOTED ->
                unavailable(
                        "No provider has taken a note of the cancellation, dismissal, pass, refund or shipment yet, or the new card is still being charged. It goes on by itself. Ask again later, under the same key.");
            case NO_ROOM_TO_PASS ->
                unavailable(
                        "Too many orders are waiting to settle, so this one stays in its wait for now. Ask again later.");
            case CAPTURE_NOT_FAILED ->
                new Problem(
                        409,
                        "capture_not_failed",
                        "Only a confirmed order whose capture has failed takes a new payment token.");
            case NOT_RECONCILED ->
                unavailable(
                        "Most nodes of a shard have restarted, so its orders are being checked with the providers and the backup. Ask again later.");
            case UNSEEN_LETTER ->
                new Problem(
                        409,
                        "unseen_dead_letter",
                        "The order has a dead letter that the request did not name, so nothing was done. Read its dead letters again.");
            case NOT_DISMISSIBLE ->
                new Problem(409, "not_dismissible", "Only a final order's refused capture or undo can be dismissed.");
            case ARCHIVE_UNAVAILABLE ->
                unavailable("The answer needs the archive of older orders, which can't be read now. Ask again later.");
            case BAD_CURSOR -> badCursor();
            case UNRECOGNIZED -> unavailable("A newer node gave an answer that this one can't read.");
        };
    }

    static Problem changeUnrecorded() {
        return new Problem(
                        503,
                        "change_unrecorded",
                        "The change is made and in effect, but a provider's adapter has no record of it yet, so a restore could undo it unnoticed."
                                + " Send the request again when the adapters answer, with the new operator key if it has replaced that.")
                .retryAfter(5, 30);
    }

    static Problem keysUnconfirmed(List<Integer> nodes) {
        return new Problem(
                        503,
                        "keys_unconfirmed",
                        "The change is made, but nodes " + nodes
                                + " have not confirmed it, and may still take a replaced key. Start them or mend their links, or declare them gone if they are lost."
                                + " Then send the request again, with the new operator key if it has replaced that.")
                .retryAfter(5, 30);
    }

    static Problem keyReused(String owner) {
        return new Problem(422, "key_reused", "This Idempotency-Key belongs to " + owner + " with other content.")
                .in(IdempotencyKey.NAME);
    }

    static Problem badCursor() {
        return invalid("cursor", "must be the next_cursor of an earlier page");
    }

    /** Makes a caller's text fit to be quoted. */
    static String echo(String text) {
        String cut = text.length() > MAX_ECHO_CHARS ? text.substring(0, MAX_ECHO_CHARS) + "..." : text;
        return UNPRINTABLE.matcher(cut).replaceAll("?");
    }

    boolean isOverload() {
        return code.equals("overloaded");
    }

    private static Problem refused(String code, String cause) {
        return new Problem(503, code, cause + " No order exists under this key.").retryAfter(5, 30);
    }

    Problem in(String field) {
        this.field = field;
        return this;
    }

    /** This try certainly took no effect, and never will. That says nothing of other tries under its key. */
    Problem notExecuted() {
        notExecuted = true;
        return this;
    }

    Problem with(String header, String value) {
        headers = headers.with(header, value);
        return this;
    }

    private Problem retryAfter(int minSeconds, int maxSeconds) {
        minRetrySeconds = minSeconds;
        maxRetrySeconds = maxSeconds;
        return this;
    }

    /** Callers who were refused together are told different times, so that they don't come back together. */
    HttpResponse toResponse(RandomGenerator random) {
        HttpResponse response = toResponse();
        return maxRetrySeconds == 0
                ? response
                : response.with("retry-after", Integer.toString(random.nextInt(minRetrySeconds, maxRetrySeconds + 1)));
    }

    private HttpResponse toResponse() {
        return new HttpResponse(status, headers, Json.object(json -> {
            json.writeStringProperty("type", TYPE_PREFIX + code)
                    .writeStringProperty("title", TITLES.get(status))
                    .writeNumberProperty("status", status)
                    .writeStringProperty("code", code)
                    .writeStringProperty("detail", getMessage())
                    .writeStringProperty("field", field);
            if (notExecuted) {
                json.writeBooleanProperty("not_executed", true);
            }
        }));
    }

    boolean isUnavailable() {
        return status == 503;
    }
}
