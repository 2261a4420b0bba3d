package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.events.OrderRef;
import larkspur.feed.Destination;
import larkspur.feed.EventIds;
import larkspur.feed.FeedSettings;
import larkspur.feed.Sink;
import larkspur.intake.v1.FeedEvent;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The feed's ids and its age mislead nobody. */
class MisleadingFeedTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 5);

    /** Takes every event but those of the refused customers. */
    private static final class Receiver implements Plant {
        final List<FeedEvent> events = new ArrayList<>();
        final Set<String> refusedCustomers = new HashSet<>();

        @Override
        public FeedSettings feed(int node) {
            return Topic.USUAL;
        }

        @Override
        public Sink sink(int node, Loop loop, FeedSettings settings) {
            return new Sink() {
                @Override
                public void locate(Consumer<Destination> then, Consumer<String> onFailure) {
                    loop.execute(() -> then.accept(new Destination(settings.topic(), "id", "cluster")));
                }

                @Override
                public void send(String cluster, List<FeedEvent> sent, Consumer<Outcome> then) {
                    Predicate<FeedEvent> isRefused =
                            event -> refusedCustomers.contains(new OrderRef(event.getOrder()).customer());
                    sent.stream().filter(isRefused.negate()).forEach(events::add);
                    Outcome outcome = new Outcome(
                            List.of(), sent.stream().filter(isRefused).toList(), "too large");
                    loop.schedule(Duration.ofMillis(1), () -> then.accept(outcome));
                }
            };
        }
    }

    private final Receiver receiver = new Receiver();

    @Test
    void aChallengeThatOpensAfterARestoreHasANewId() {
        Shop.run(SMALL, receiver, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = CheckoutTest.checkOut(shop, "tok_challenge_pass", 2);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.world.simulation.runUntil(() -> !challenges().isEmpty(), Duration.ofSeconds(10));

            shop.world.recoveries.leaveParked();
            shop.restore(copy);
            CheckoutTest.requireThatAReplayPays(shop, order);
        });

        FeedEvent first = challenges().getFirst();
        FeedEvent second = challenges().getLast();
        assertThat(second.getWait().getPaymentReference())
                .isNotEqualTo(first.getWait().getPaymentReference());
        assertThat(EventIds.of(second)).isNotEqualTo(EventIds.of(first));
    }

    @ParameterizedTest
    @CsvSource({"customer-1, customer-2", "customer-2, customer-1"})
    void theFeedIsNoFurtherBehindThanItsOldestEvent(String first, String second) {
        Duration behind = Shop.outcome(SMALL, receiver, shop -> {
            receiver.refusedCustomers.addAll(List.of(first, second));
            shop.ask(shop.world.shoppers.newOrder(first));
            shop.idle(300);
            long eventsOfAnOrder = shop.get("/v1/cluster").at("/feed/events").asLong();
            assertThat(eventsOfAnOrder).isPositive();
            shop.ask(shop.world.shoppers.newOrder(second));
            shop.idle(5);

            receiver.refusedCustomers.remove(first);
            shop.idle(70);

            JsonNode feed = shop.get("/v1/cluster").required("feed");
            assertThat(feed.required("events").asLong()).isEqualTo(eventsOfAnOrder);
            receiver.refusedCustomers.clear();
            return Duration.ofMillis(feed.required("lag_ms").asLong());
        });

        assertThat(behind).isLessThan(Duration.ofSeconds(80));
    }

    private List<FeedEvent> challenges() {
        return receiver.events.stream()
                .filter(event -> event.getKind() == FeedEvent.Kind.WAIT_OPENED)
                .toList();
    }
}
