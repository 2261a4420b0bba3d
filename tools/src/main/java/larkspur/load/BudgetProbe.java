package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.client.Router;
import larkspur.load.v1.BudgetReading;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Reads the cluster's retry budget from the nodes' metrics. */
public final class BudgetProbe {
    private BudgetProbe() {}

    /** Empty if no node tells. A node may lag behind a change, so the one with the latest settings counts. */
    public static Optional<BudgetReading> read(Target target, RunClock clock) {
        HttpRequest request = HttpRequest.get("/metrics", Requests.bearer(target.operatorKey()));
        try (Client client = new Client(target.trust())) {
            return target.nodes().stream()
                    .map(node -> client.ask(node.toString(), request, Router.TIMEOUT))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .flatMap(result -> readingIn(result).stream())
                    .max(Comparator.comparingLong(BudgetReading.Builder::getSettingsNumber))
                    .map(reading -> reading.setAtMicros(clock.micros()).build());
        }
    }

    private static Optional<BudgetReading.Builder> readingIn(HttpClient.Result result) {
        String metrics = result instanceof HttpResponse response ? new String(response.body(), UTF_8) : "";
        return value(metrics, "larkspur_settings_number")
                .flatMap(number -> value(metrics, "larkspur_retry_budget_seconds")
                        .map(seconds -> BudgetReading.newBuilder()
                                .setSettingsNumber(Math.round(number))
                                .setBudgetMicros(Math.round(seconds * 1e6))));
    }

    private static Optional<Double> value(String metrics, String name) {
        Matcher line = Pattern.compile("(?m)^" + name + "\\S* (\\S+)$").matcher(metrics);
        return line.find() ? Optional.of(Double.valueOf(line.group(1))) : Optional.empty();
    }
}
