package larkspur.shop;

import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** What the shop and its page say to each other. */
final class Json {
    static final String TYPE = "application/json";

    /** A field that the shop doesn't know, such as a price, is refused. */
    static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .changeDefaultNullHandling(nulls -> nulls.withContentNulls(Nulls.FAIL))
            .build();

    private Json() {}

    static <T> T read(HttpRequest request, Class<T> type) {
        T value = MAPPER.readValue(request.body(), type);
        if (value == null) {
            throw new IllegalArgumentException("The body must be an object.");
        }
        return value;
    }

    static HttpResponse of(int status, Object value) {
        return HttpResponse.of(status, TYPE, MAPPER.writeValueAsBytes(value)).with("cache-control", "no-store");
    }

    /** One on which the page acts. */
    static HttpResponse problem(int status, String code, String detail) {
        return of(status, Map.of("code", code, "detail", detail));
    }

    static HttpResponse problem(int status, String detail) {
        return of(status, Map.of("detail", detail));
    }
}
