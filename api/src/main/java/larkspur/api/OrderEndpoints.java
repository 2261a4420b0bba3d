package larkspur.api;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.MemoryBudget;
import larkspur.transport.Headers;

/** The requests about one customer's orders, each of which is one question to that customer's shard. */
final class OrderEndpoints {
    private static final Duration MAX_WAIT = Duration.ofSeconds(60);

    private final Shards shards;
    private final MemoryBudget budget;
    private final OrderJson json = new OrderJson();

    OrderEndpoints(Shards shards, MemoryBudget budget) {
        this.budget = budget;
        this.shards = shards;
    }

    Runnable place(Call call) {
        // Reading the order would double the cost of turning it away.
        Optional<Duration> spell = shards.overloadedFor();
        if (spell.isPresent()) {
            return () -> call.shed(spell.get());
        }
        String customer = call.customer();
        String key = IdempotencyKey.read(call.headers());
        if (key == null) {
            throw Problem.invalid(
                    IdempotencyKey.NAME, "is missing: send a new one with each order, and the same with each retry");
        }
        PlaceOrder.Builder order = OrderInput.read(call.json())
                .setCustomer(customer)
                .setIdempotencyKey(key)
                .setTraceparent(Traceparent.read(call.headers()));
        return ask(call, customer, Request.newBuilder().setPlace(order), Duration.ZERO, reply -> accept(call, reply));
    }

    Runnable read(Call call) {
        OrderName name = name(call);
        ReadOrder.Builder read = ReadOrder.newBuilder()
                .setOrder(name)
                .setAfterVersion(call.query().number("after_version", 0, JsonInput.MAX_SAFE_INTEGER, 0));
        Duration wait = call.query().duration("wait", MAX_WAIT);
        return ask(
                call,
                name.getCustomer(),
                Request.newBuilder().setRead(read),
                wait,
                reply -> call.respond(200, Json.HEADERS, json.of(reply.getOrder())));
    }

    Runnable list(Call call) {
        ListOrders.Builder list = ListOrders.newBuilder()
                .setCustomer(call.customer())
                .setLimit(call.query().limit())
                .setCursor(call.query().text("cursor"));
        return ask(
                call,
                list.getCustomer(),
                Request.newBuilder().setList(list),
                Duration.ZERO,
                reply -> call.respond(200, Json.HEADERS, json.of(reply.getOrders())));
    }

    /** An operator's action on one order, such as {@code Request.Builder::setReplay}. */
    Route.Endpoint acting(BiFunction<Request.Builder, OrderName, Request.Builder> action) {
        return call -> {
            OrderName name = name(call);
            return ask(
                    call,
                    name.getCustomer(),
                    action.apply(Request.newBuilder(), name),
                    Duration.ZERO,
                    reply -> accept(call, reply));
        };
    }

    private Runnable ask(Call call, String customer, Request.Builder request, Duration wait, Consumer<Reply> answer) {
        return () -> {
            int bytes = call.weightBytes();
            if (!(wait.isZero() ? budget.tryHold(customer, bytes) : budget.tryHoldForLong(customer, bytes))) {
                call.shed(Duration.ZERO);
                return;
            }
            shards.ask(
                    shards.of(customer),
                    request,
                    wait,
                    problem -> {
                        budget.release(customer, bytes);
                        call.fail(problem);
                    },
                    reply -> {
                        budget.release(customer, bytes);
                        answer.accept(reply);
                    });
        };
    }

    private static OrderName name(Call call) {
        return OrderName.newBuilder()
                .setCustomer(call.customer())
                .setId(call.id())
                .build();
    }

    private void accept(Call call, Reply reply) {
        Order order = reply.getOrder();
        Headers headers =
                Json.HEADERS.with("location", "/v1/customers/" + order.getCustomer() + "/orders/" + order.getId());
        call.respond(202, reply.getRepeated() ? headers.with("idempotent-replayed", "true") : headers, json.of(order));
    }
}
