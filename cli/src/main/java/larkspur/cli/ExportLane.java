package larkspur.cli;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.api.SearchCursor;
import larkspur.events.OrderRef;
import larkspur.platform.Buckets;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One range of an export's buckets, and how far its pages have got. The API's pages know no end, so the last one is cut short here. */
final class ExportLane {
    private static final String AFTER_END = ":";

    private final int endBucket;
    private String cursor;
    private boolean done;

    private ExportLane(int endBucket, String cursor) {
        this.endBucket = endBucket;
        this.cursor = cursor;
    }

    static List<ExportLane> evenly(int lanes) {
        return IntStream.range(0, lanes)
                .mapToObj(lane -> new ExportLane(
                        (lane + 1) * Buckets.COUNT / lanes, SearchCursor.textAt(lane * Buckets.COUNT / lanes)))
                .toList();
    }

    /** Takes lanes' {@link #place}s with commas between, or one cursor of the API. */
    static List<ExportLane> resumedAt(String places) {
        return Stream.of(places.split(",", -1))
                .map(place -> place.matches("\\d{1,5}:.*")
                        ? place.split(AFTER_END, 2)
                        : new String[] {"" + Buckets.COUNT, place})
                .map(parts -> new ExportLane(Integer.parseInt(parts[0]), parts[1]))
                .toList();
    }

    String cursor() {
        return cursor;
    }

    boolean isDone() {
        return done;
    }

    String place() {
        return endBucket + AFTER_END + cursor;
    }

    /** Copies the text of each of the lane's orders, which has no line break, and moves on. Returns how many there were. */
    int write(String page, Writer out) throws IOException {
        int orders = 0;
        try (JsonParser in = Json.MAPPER.createParser(page.toCharArray())) {
            in.nextToken();
            while (in.nextName() != null) {
                if (in.currentName().equals("next_cursor")) {
                    cursor = Objects.requireNonNullElse(in.nextStringValue(), "");
                } else if (in.nextToken() == JsonToken.START_ARRAY
                        && in.currentName().equals("orders")) {
                    while (in.nextToken() == JsonToken.START_OBJECT) {
                        int start = offset(in);
                        if (OrderRef.bucketOf(idIn(in)).orElseThrow() < endBucket) {
                            out.write(page, start, offset(in) + 1 - start);
                            out.write('\n');
                            orders++;
                        }
                    }
                } else {
                    in.skipChildren();
                }
            }
        }
        out.flush();
        done = cursor.isEmpty() || SearchCursor.bucketIn(cursor) >= endBucket;
        return orders;
    }

    /** Moves from an order's start to its end. */
    private static String idIn(JsonParser in) {
        String id = "";
        while (in.nextName() != null) {
            boolean isId = in.currentName().equals("id");
            in.nextToken();
            id = isId ? in.getString() : id;
            in.skipChildren();
        }
        return id;
    }

    private static int offset(JsonParser in) {
        return (int) in.currentTokenLocation().getCharOffset();
    }
}
