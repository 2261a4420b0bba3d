package larkspur.api;

import java.util.stream.IntStream;
import larkspur.transport.Headers;

/** An order's ETag is its version in quotes, since one version is one state (RFC 9110, sections 8.8.3 and 13.1.2). */
final class EntityTags {
    private static final String IF_NONE_MATCH = "if-none-match";

    /** An order that meets no trouble ends at a lower version. */
    private static final int USUAL_VERSIONS = 16;

    private static final Headers[] USUAL =
            IntStream.range(0, USUAL_VERSIONS).mapToObj(EntityTags::make).toArray(Headers[]::new);

    private EntityTags() {}

    /** The headers of an answer that shows this version, or says that the caller has it. */
    static Headers headersOf(long version) {
        return version < USUAL_VERSIONS ? USUAL[(int) version] : make(version);
    }

    /** Whether If-None-Match names the version. It may be one of a list, or have been made weak by a proxy that compresses. */
    static boolean callerHas(Headers request, long version) {
        return request.get(IF_NONE_MATCH) != null && callerHas(request, tag(version));
    }

    /** The same for any tag, which is given with its quotes. */
    static boolean callerHas(Headers request, String tag) {
        String tags = request.get(IF_NONE_MATCH);
        return tags != null && (tags.equals("*") || tags.contains(tag));
    }

    private static Headers make(long version) {
        return Json.HEADERS.with("etag", tag(version));
    }

    private static String tag(long version) {
        return "\"" + version + '"';
    }
}
