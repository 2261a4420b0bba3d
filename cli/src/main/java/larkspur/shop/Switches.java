package larkspur.shop;

import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Reads and sets the simulators' faults. The shop remembers none, so it also shows what others have set. */
record Switches(Calls calls, URI payment, URI warehouse) {
    private static final String NONE = "none";
    private static final String FAULTS = "/sim/faults";
    private static final String STOCK = "/sim/stock/" + Till.PRODUCTS.getFirst().sku();
    private static final Map<String, List<String>> POSITIONS = Map.of(
            "payment", List.of(NONE, "slow", "refuse", "lose_reply"),
            "warehouse", List.of(NONE, "slow", "refuse", "lose_reply"),
            "teapots", List.of("plenty", "sold_out"));

    record Flip(String name, String position) {}

    Map<String, String> read() throws IOException, InterruptedException {
        boolean soldOut =
                calls.get(warehouse.resolve(STOCK)).path("units").toString().equals("0");
        return Map.of(
                "payment", fault(payment), "warehouse", fault(warehouse), "teapots", soldOut ? "sold_out" : "plenty");
    }

    void set(Flip flip) throws IOException, InterruptedException {
        if (!POSITIONS.getOrDefault(flip.name(), List.of()).contains(flip.position())) {
            throw new IllegalArgumentException("There is no such switch or position.");
        }
        if (flip.name().equals("teapots")) {
            calls.put(
                    warehouse.resolve(STOCK),
                    Collections.singletonMap("units", flip.position().equals("plenty") ? null : 0));
        } else {
            calls.put(
                    (flip.name().equals("payment") ? payment : warehouse).resolve(FAULTS),
                    flip.position().equals(NONE) ? List.of() : List.of(Map.of("fault", flip.position())));
        }
    }

    /** False if the challenge has had an answer already. */
    boolean answerChallenge(String paymentReference, boolean passed) throws IOException, InterruptedException {
        try {
            calls.post(
                    payment.resolve("/sim/challenges"),
                    Map.of("payment_reference", paymentReference, "passed", passed));
            return true;
        } catch (Calls.Refused refusal) {
            if (refusal.status != 404) {
                throw refusal;
            }
            return false;
        }
    }

    private String fault(URI simulator) throws IOException, InterruptedException {
        JsonNode rules = calls.get(simulator.resolve(FAULTS));
        return rules.isEmpty() ? NONE : rules.path(0).path("fault").asString();
    }
}
