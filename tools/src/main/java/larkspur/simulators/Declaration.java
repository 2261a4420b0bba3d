package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.InstantSource;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import larkspur.transport.HttpResponse;

/** What a simulator says of itself at {@code GET /v1/adapter}. */
record Declaration(Provider provider, Books books, Conditions conditions, InstantSource clock, RandomGenerator random) {
    private record Body(String id, List<String> abilities) {}

    HttpResponse answer() {
        Settings settings = conditions.settings;
        return Answers.json(new Body(
                id(), provider.abilities().stream().filter(settings::has).toList()));
    }

    String id() {
        return books.id(this::drawId);
    }

    /** The time keeps apart two simulators that were given the same seed. */
    private String drawId() {
        return UUID.nameUUIDFromBytes((provider + " " + clock.instant() + " " + random.nextLong()).getBytes(UTF_8))
                .toString();
    }
}
