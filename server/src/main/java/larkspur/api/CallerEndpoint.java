package larkspur.api;

import java.util.List;

/** Tells a caller under what name its changes are recorded, and what it may do. The console offers only that. */
final class CallerEndpoint {
    static final String PATH = "/v1/me";
    static final String ROUTE = "GET " + PATH;

    private CallerEndpoint() {}

    static Runnable read(Call call) {
        String author = call.sender();
        List<String> scopes = call.member()
                .map(member -> member.scopes().stream()
                        .filter(Scopes::isKnown)
                        .sorted()
                        .toList())
                .orElse(List.of(Scopes.OPERATE));
        return () -> call.ok(json -> {
            json.writeStringProperty("by", author).writeArrayPropertyStart("scopes");
            scopes.forEach(json::writeString);
            json.writeEndArray();
        });
    }
}
