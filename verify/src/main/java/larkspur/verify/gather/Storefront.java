package larkspur.verify.gather;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.load.Target;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.Read;
import larkspur.platform.Buckets;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the cluster's orders, and records each answer as a load would. It can send nothing but GETs. */
final class Storefront implements AutoCloseable {
    private static final int PAGE = 100;
    private static final int THREADS = 4;
    private static final Duration FIRST_CONTACT = Duration.ofSeconds(3);
    /** Outlasts an election or a restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Servers nodes;
    private final Headers storefront;
    private final Headers operator;
    /** By shard. Asking the leader only saves a hop, so this may be stale or empty. */
    private volatile Map<Integer, String> leaders = Map.of();

    Storefront(Target target) {
        nodes = new Servers("the cluster", target.nodes(), THREADS);
        storefront = Headers.of("authorization", "Bearer " + target.storefrontKey());
        operator = Headers.of("authorization", "Bearer " + target.operatorKey());
    }

    /** The cluster's account of itself. It is asked first, so a cluster that is down is reported at once. */
    JsonNode describe() throws IOException, InterruptedException {
        Servers.Answer answer = nodes.get("", "/v1/cluster", operator, FIRST_CONTACT);
        try {
            JsonNode cluster = JsonMapper.shared().readTree(body(answer, "operator"));
            leaders = leadersIn(cluster.path("nodes"));
            return cluster;
        } catch (JacksonException e) {
            throw unreadable(answer, e);
        }
    }

    /** Has no order if the cluster says that there is none. */
    Exchange read(String customer, String id) throws IOException, InterruptedException {
        Servers.Answer answer =
                nodes.get(leaderOf(customer), ordersOf(customer) + "/" + Servers.escape(id), storefront, PATIENCE);
        Exchange.Builder exchange =
                record(customer, answer).setRead(Read.newBuilder().setOrderId(id));
        // A ledger may name a customer or an order that the API could never have had.
        if (answer.response().status() == 404 || answer.response().status() == 400) {
            return exchange.build();
        }
        try {
            return exchange.addOrders(OrderJson.order(body(answer, "storefront")))
                    .build();
        } catch (JacksonException e) {
            throw unreadable(answer, e);
        }
    }

    /** Every page. */
    List<Exchange> list(String customer) throws IOException, InterruptedException {
        List<Exchange> pages = new ArrayList<>(1);
        Set<String> cursors = new HashSet<>();
        // A cursor that comes round again ends the walk, whose repeats the checks then find.
        for (String cursor = ""; cursors.add(cursor); cursor = pages.getLast().getNextCursor()) {
            String query = "?limit=" + PAGE + (cursor.isEmpty() ? "" : "&cursor=" + Servers.escape(cursor));
            Servers.Answer answer = nodes.get(leaderOf(customer), ordersOf(customer) + query, storefront, PATIENCE);
            Exchange.Builder page = record(customer, answer)
                    .setList(ListPage.newBuilder()
                            .setLimit(PAGE)
                            .setCursor(cursor)
                            .setWalk(-1));
            try {
                OrderJson.page(body(answer, "storefront"), page);
            } catch (JacksonException e) {
                throw unreadable(answer, e);
            }
            pages.add(page.build());
        }
        return pages;
    }

    @Override
    public void close() {
        nodes.close();
    }

    private String leaderOf(String customer) {
        return leaders.getOrDefault(Buckets.shardOf(Buckets.of(customer), leaders.size()), "");
    }

    private static Map<Integer, String> leadersIn(JsonNode nodes) {
        Map<Integer, String> leaders = new HashMap<>();
        for (JsonNode node : nodes) {
            for (JsonNode replica : node.path("replicas")) {
                String group = replica.path("service").asString("");
                // Intake has a group of its own only if it is confined.
                if (group.equals("intake")
                        || (group.equals("orders")
                                && !leaders.containsKey(replica.path("shard").asInt(0)))) {
                    JsonNode leader = nodes.path(replica.path("leader").asInt(-1));
                    leaders.put(
                            replica.path("shard").asInt(0), leader.path("url").asString(""));
                }
            }
        }
        return leaders;
    }

    private static String ordersOf(String customer) {
        return "/v1/customers/" + Servers.escape(customer) + "/orders";
    }

    private static Exchange.Builder record(String customer, Servers.Answer answer) {
        return Exchange.newBuilder()
                .setCustomer(customer)
                .setNode(answer.from().toString())
                .setSentMicros(answer.sentMicros())
                .setAnsweredMicros(answer.answeredMicros())
                .setHttpStatus(answer.response().status());
    }

    private static byte[] body(Servers.Answer answer, String whose) throws IOException {
        HttpResponse response = answer.response();
        return switch (response.status()) {
            case 200 -> response.body();
            case 401, 403 -> throw new IOException(answer.from() + " doesn't take this " + whose + " key");
            default ->
                throw new IOException(
                        "%s answered a read with %d %s".formatted(answer.from(), response.status(), response.text()));
        };
    }

    private static IOException unreadable(Servers.Answer answer, JacksonException cause) {
        return new IOException(answer.from() + " gave an unreadable answer: " + cause.getOriginalMessage(), cause);
    }
}
