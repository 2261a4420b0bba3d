package larkspur.api;

import java.util.stream.IntStream;
import larkspur.transport.Headers;
import org.jspecify.annotations.Nullable;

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

    /** The tags that the caller has, for {@link #includes}. */
    static @Nullable String known(Headers request) {
        return request.get(IF_NONE_MATCH);
    }

    static boolean includes(@Nullable String tags, long version) {
        return tags != null && includes(tags, tag(version));
    }

    /** The tag is given with its quotes. It may be one of a list, or have been made weak by a proxy that compresses. */
    static boolean includes(@Nullable String tags, String tag) {
        return tags != null && (tags.equals("*") || tags.contains(tag));
    }

    private static Headers make(long version) {
        return Json.HEADERS.with("etag", tag(version));
    }

    private static String tag(long version) {
        return "\"" + version + '"';
    }
}
