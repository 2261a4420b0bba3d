package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order's fourth attempt comes by 15 s and its fifth as late as 31 s, so the end of a 20 s budget falls between them. */
class RetryBudgetTest {
    private static final Duration BUDGET = Duration.ofSeconds(20);
    private static final int ORDERS = 20;

    /** With a match, the provider's health check passes, and only the orders' own calls fail. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "PAYMENT | {'fault':'refuse'}",
                "PAYMENT | {'fault':'hang'}",
                "PAYMENT | {'fault':'refuse','match':'tok_'}",
                "PAYMENT | {'fault':'hang','match':'tok_'}",
                "WAREHOUSE | {'fault':'refuse'}",
                "WAREHOUSE | {'fault':'refuse','operation':'book','match':'TEAPOT'}"
            })
    void anOrderIsParkedOnlyIfItsProviderStillFailsAfterTheBudget(Provider provider, String fault) {
        Shop.run(Shop.small(BUDGET, Duration.ofSeconds(1), 2 * ORDERS + 1), Plant.NONE, shop -> {
            assertThat(failFor(shop, provider, fault, BUDGET.minusMillis(100)))
                    .as("with the provider back just in time")
                    .containsOnly("confirmed");
            assertThat(failFor(shop, provider, fault, BUDGET.multipliedBy(3)))
                    .as("with the provider back too late")
                    .containsOnly("stuck");
        });
    }

    /** Returns the statuses, a while later, of orders that were placed as the fault began. */
    private static List<String> failFor(Shop shop, Provider provider, String fault, Duration time) {
        shop.world.providers.put(provider, "faults", "[" + fault + "]");
        shop.world.simulation.loop().schedule(time, shop::heal);
        List<Exchange> orders = shop.place(ORDERS);
        shop.world.simulation.runFor(time.plusSeconds(60));
        return shop.read(orders).stream().map(SeenOrder::getStatus).toList();
    }
}
