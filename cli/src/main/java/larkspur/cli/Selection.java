package larkspur.cli;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The two ways to say which dead letters a command means. */
final class Selection {
    private Selection() {}

    /** Many, by cause. The cluster judges the values. */
    static final class Filter {
        @Option(
                names = "--service",
                paramLabel = "NAME",
                converter = Word.class,
                description = "intake, payment, stock or shipping.")
        private @Nullable String service;

        @Option(
                names = "--reason",
                paramLabel = "REASON",
                converter = Word.class,
                description =
                        "payment_unavailable, warehouse_unavailable, processing_error, hold_expired, provider_refused or restored.")
        private @Nullable String reason;

        Map<String, String> fields() {
            Map<String, String> fields = new LinkedHashMap<>();
            fields.compute("service", (_, _) -> spelled(service));
            fields.compute("reason", (_, _) -> spelled(reason));
            return fields;
        }

        String query() {
            return fields().entrySet().stream()
                    .map(field -> field.getKey() + "=" + Api.escape(field.getValue()))
                    .collect(joining("&"));
        }

        /** Says that nothing matched, and what would have. */
        String noMatch() {
            return (fields().isEmpty() ? "There are no dead letters." : "No dead letter matches " + fields() + ".")
                    + " An order has one only once its retry budget has run out, its hold has expired, its handler keeps failing, or a"
                    + " provider has refused its capture or undo for good. A pending order is still being retried.";
        }

        private static @Nullable String spelled(@Nullable String typed) {
            return typed == null ? null : typed.toLowerCase(Locale.ROOT).replace('-', '_');
        }
    }

    /** One order, by a dead letter's id or by its own. */
    static final class OneOrder {
        @Parameters(
                arity = "0..1",
                paramLabel = "ID",
                converter = Word.class,
                description = "A dead letter, as `list` shows it.")
        @Nullable
        String letter;

        @Option(
                names = "--customer",
                paramLabel = "CUSTOMER",
                converter = Verbatim.class,
                description = "With --order, instead of an ID.")
        @Nullable
        String customer;

        @Option(names = "--order", paramLabel = "ORDER", converter = Word.class, description = "The order's id.")
        @Nullable
        String order;

        /** The order's path in the API, if one was named. */
        Optional<String> path(OperatorOptions operator) throws InterruptedException {
            if ((customer == null) != (order == null) || (letter != null && order != null)) {
                throw operator.refusal("Name one order by a dead letter's ID, or by both --customer and --order");
            }
            if (letter != null) {
                var found = operator.api().get(letterPath(letter)).path("dead_letter");
                return Optional.of(orderPath(
                        found.path("customer").asString(), found.path("order").asString()));
            }
            return customer == null || order == null ? Optional.empty() : Optional.of(orderPath(customer, order));
        }

        static String letterPath(String id) {
            return "/v1/dead-letters/" + Api.escape(id);
        }

        private static String orderPath(String customer, String order) {
            return "/v1/customers/" + Api.escape(customer) + "/orders/" + Api.escape(order);
        }
    }

    /** An empty value is most likely an unset shell variable, and must not widen a selection to everything. */
    static class Verbatim implements ITypeConverter<String> {
        @Override
        public String convert(String typed) {
            if (typed.isBlank()) {
                throw new TypeConversionException("it is empty");
            }
            return typed;
        }
    }

    /** Unlike a customer's id, it has no space at either end. */
    static final class Word extends Verbatim {
        @Override
        public String convert(String typed) {
            return super.convert(typed).strip();
        }
    }
}
