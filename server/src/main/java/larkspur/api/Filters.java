package larkspur.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import larkspur.api.JsonInput.Shape;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.DeadLetterFilter;
import tools.jackson.core.JsonGenerator;

/** Reads and writes the filter that picks dead letters. A name that it doesn't know is refused rather than matching nothing. */
final class Filters {
    static final List<String> SERVICES = List.of("intake", "payment", "stock", "shipping");

    private static final Shape SHAPE = Shape.requiring().allowing("service", "reason");
    private static final Shape JOB_SHAPE = SHAPE.allowing(Preview.FIELD);
    private static final List<String> REASONS = Arrays.stream(Reason.values())
            .filter(reason -> reason != Reason.NO_REASON && reason != Reason.DUPLICATE && reason != Reason.UNRECOGNIZED)
            .map(Json::name)
            .toList();

    private Filters() {}

    /** The body that starts a job: a filter, and perhaps the token of its dry run. */
    record JobBody(DeadLetterFilter filter, Optional<String> preview) {}

    static DeadLetterFilter read(Query query) {
        DeadLetterFilter.Builder filter = DeadLetterFilter.newBuilder();
        for (String field : SHAPE.names()) {
            if (!query.text(field).isEmpty()) {
                set(filter, field, query.text(field));
            }
        }
        return filter.build();
    }

    /** Here a blank value is refused: a script's unset variable must not widen a job to everything. */
    static JobBody read(JsonInput in) {
        DeadLetterFilter.Builder filter = DeadLetterFilter.newBuilder();
        List<String> previews = new ArrayList<>();
        in.document(JOB_SHAPE, field -> {
            if (field.equals(Preview.FIELD)) {
                previews.add(in.opaque());
            } else {
                set(filter, field, in.text());
            }
        });
        return new JobBody(filter.build(), previews.stream().findFirst());
    }

    static void write(JsonGenerator json, DeadLetterFilter filter) {
        Json.text(json, "service", filter.getService());
        Json.reason(json, filter.getReason());
    }

    private static void set(DeadLetterFilter.Builder filter, String field, String value) {
        if (field.equals("service")) {
            filter.setService(oneOf(SERVICES, field, value));
        } else {
            filter.setReason(Reason.valueOf(oneOf(REASONS, field, value).toUpperCase(Locale.ROOT)));
        }
    }

    private static String oneOf(List<String> known, String field, String value) {
        String name = value.strip().toLowerCase(Locale.ROOT);
        if (!known.contains(name)) {
            throw Problem.invalid(field, "must be one of " + String.join(", ", known));
        }
        return name;
    }
}
