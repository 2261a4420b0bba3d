package larkspur.verify;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import larkspur.load.Part;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Fault;
import larkspur.load.v1.FaultRecord;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.Place;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenRefund;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Budgets;
import larkspur.verify.checks.Faults;
import larkspur.verify.checks.Findings;
import larkspur.verify.checks.Judge;
import larkspur.verify.checks.Recoveries;
import larkspur.verify.checks.Tally;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.Requests;
import larkspur.verify.evidence.ReturnedRefunds;
import larkspur.verify.evidence.StockSetting;

/** One customer's evidence, told event by event. Times are milliseconds, and an exchange takes ten. */
final class Story {
    static final long END = 10_000_000;
    static final String TOKEN = "tok_secret";
    static final Contents TEAPOTS = Contents.newBuilder()
            .addLines(Contents.Line.newBuilder().setSku("TEAPOT").setQuantity(2).setUnitPrice(1999))
            .setCurrency("USD")
            .setShipTo(Contents.Address.newBuilder()
                    .setName("A. Shopper")
                    .setLine1("1 High Street")
                    .setCity("Springfield")
                    .setPostalCode("12345")
                    .setCountry("US"))
            .build();

    private static final Map<String, String> SUCCESS = Map.of(
            "authorize", "authorized",
            "capture", "captured",
            "void", "voided",
            "refund", "refunded",
            "check", "in_stock",
            "reserve", "reserved",
            "release", "released",
            "book", "booked",
            "unbook", "unbooked");

    final List<Exchange> history = new ArrayList<>();
    final List<Exchange> audit = new ArrayList<>();
    final List<Call> calls = new ArrayList<>();
    final List<StockSetting> stock = new ArrayList<>();
    final List<Long> replays = new ArrayList<>();
    Duration clockError = Duration.ofMillis(1);
    Budgets budgets = new Budgets.Given(Duration.ofMinutes(1));
    Faults faults = Faults.UNRECORDED;
    Recoveries recoveries = Recoveries.NONE;
    ReturnedRefunds returnedRefunds = ReturnedRefunds.NONE;
    Terms.BacklogLimit limit;
    boolean allowStuck;

    private String key = "k1";
    private String id = "o1";
    private Place.Builder request = Place.newBuilder().setContents(TEAPOTS).setPaymentToken(TOKEN);

    static SeenOrder.Builder pending() {
        return SeenOrder.newBuilder()
                .setId("o1")
                .setCustomer("alice")
                .setVersion(1)
                .setStatus("pending")
                .setStep("payment")
                .setAttempt(1)
                .setHold("unknown")
                .setCharge("uncharged")
                .setTotal(3998)
                .setAcceptedMicros(5_000)
                .setContentsDigest(OrderJson.digest(TEAPOTS));
    }

    static SeenOrder.Builder authorized() {
        return pending().setVersion(2).setStep("stock").setHold("held");
    }

    static SeenOrder.Builder stuck() {
        return pending().setVersion(10).setStatus("stuck").setAttempt(7).setReason("payment_unavailable");
    }

    static SeenOrder.Builder confirmed() {
        return authorized()
                .setVersion(50)
                .setStatus("confirmed")
                .setStep("done")
                .setCharge("charged")
                .setTrackingNumber("T1");
    }

    static SeenOrder.Builder rejected(String reason) {
        return pending()
                .setVersion(50)
                .setStatus("rejected")
                .setStep("done")
                .setHold("none")
                .setReason(reason);
    }

    static Story accepted() {
        return new Story().accept(0, pending());
    }

    /** Accepted at 0, served from 100 to 400, and confirmed at the end. */
    static Story happy() {
        return accepted().served(100).end(confirmed());
    }

    /** Later tries use this key, and later calls name this order. */
    Story next(String key, String id) {
        this.key = key;
        this.id = id;
        return this;
    }

    Story asking(UnaryOperator<Place.Builder> change) {
        request = change.apply(request);
        return this;
    }

    Story accept(long at, SeenOrder.Builder order) {
        boolean replayed = history.stream()
                .anyMatch(each ->
                        each.getHttpStatus() == 202 && each.getPlace().getKey().equals(key));
        return add(
                exchange(at, 202).setPlace(request.setKey(key)).addOrders(order).setReplayed(replayed));
    }

    Story answer(long at, int status, String problem) {
        return add(exchange(at, status).setPlace(request.setKey(key)).setProblem(problem));
    }

    Story shed(long at) {
        return add(exchange(at, 503)
                .setPlace(request.setKey(key))
                .setProblem("overloaded")
                .setNotExecuted(true));
    }

    Story timeout(long at) {
        return answer(at, 0, "");
    }

    Story read(long at, SeenOrder.Builder order) {
        return add(reading(at, 200, order.getId()).addOrders(order));
    }

    Story readFails(long at, int status) {
        return add(reading(at, status, id));
    }

    Story readFails(long at, int status, String problem) {
        return add(reading(at, status, id).setProblem(problem));
    }

    Story page(long at, String cursor, String next, SeenOrder.Builder... orders) {
        Exchange.Builder page = exchange(at, 200)
                .setList(ListPage.newBuilder().setLimit(2).setCursor(cursor))
                .setNextCursor(next);
        List.of(orders).forEach(page::addOrders);
        return add(page);
    }

    Story end(SeenOrder.Builder order) {
        audit.add(reading(END, 200, order.getId()).addOrders(order).build());
        return this;
    }

    Story endInstead(SeenOrder.Builder order) {
        audit.removeIf(read -> read.getRead().getOrderId().equals(order.getId()));
        return end(order);
    }

    Story served(long at) {
        return did(at, "authorize")
                .did(at + 100, "reserve")
                .did(at + 200, "book")
                .did(at + 300, "capture");
    }

    /** A call that executes. Its key is the operation's name, and it refers to the first key of its kind. */
    Story did(long at, String operation) {
        return did(at, operation, call -> call);
    }

    Story did(long at, String operation, UnaryOperator<Call.Builder> change) {
        Call.Builder call = Call.newBuilder()
                .setSeq(at)
                .setCustomer("alice")
                .setOrder(id)
                .setKey(operation)
                .setOperation(operation)
                .setExecuted(true)
                .setResult(SUCCESS.get(operation))
                .setReceivedMicros((at - 5) * 1_000)
                .setExecutedMicros(at * 1_000);
        switch (operation) {
            case "authorize" -> call.setPaymentToken(request.getPaymentToken());
            case "capture", "void" -> call.setOf("authorize");
            case "release" -> call.setOf("reserve");
            case "unbook" -> call.setOf("book");
            default -> call.addSkus("TEAPOT").addQuantities(2);
        }
        if (operation.equals("authorize") || operation.equals("capture")) {
            call.setAmount(3998).setCurrency("USD");
        }
        if (operation.equals("book")) {
            call.setTrackingNumber("T1").addAllShipTo(Requests.address(TEAPOTS.getShipTo()));
        }
        calls.add(change.apply(call).build());
        return this;
    }

    /** A call that moves nothing. */
    Story got(long at, String operation, String result) {
        return did(at, operation, call -> call.setExecuted(false).setResult(result));
    }

    Story doctor(String operation, UnaryOperator<Call.Builder> change) {
        calls.replaceAll(call -> call.getOperation().equals(operation)
                ? change.apply(call.toBuilder()).build()
                : call);
        return this;
    }

    Story without(String operation) {
        calls.removeIf(call -> call.getOperation().equals(operation));
        return this;
    }

    Story allowingStuck() {
        allowStuck = true;
        return this;
    }

    /** These were all the faults. */
    Story withFaults(Fault... all) {
        faults = new Faults(List.of(FaultRecord.newBuilder()
                .setUntilMicros(END * 1_000)
                .addAllFaults(List.of(all))
                .build()));
        return this;
    }

    /** The shard has been recovered once. */
    Story recovered() {
        return recovered(1);
    }

    Story recovered(int times) {
        recoveries = new Recoveries(1, List.of(times), false);
        return this;
    }

    Story recoveredWithAnArchive() {
        recoveries = new Recoveries(1, List.of(1), true);
        return this;
    }

    Story acceptRefund(long at, SeenRefund.Builder refund) {
        Exchange.Builder request = reading(at, 202, id).setRefund(refund);
        request.getReadBuilder().getRefundBuilder().setKey(refund.getId());
        return add(request);
    }

    Story sentBack(String refund) {
        returnedRefunds = new ReturnedRefunds(Set.of(new ReturnedRefunds.Entry(id, refund)));
        return this;
    }

    Story erase(long at, int status) {
        return add(exchange(at, status).setErase(true).setProblem(status == 409 ? "not_erasable" : ""));
    }

    Story replayAll(long at) {
        replays.add(at * 1_000);
        return this;
    }

    Story stocked(long at, long units) {
        stock.add(new StockSetting(at, "TEAPOT", units));
        return this;
    }

    Story limited(long orders, long everAccepted) {
        limit = new Terms.BacklogLimit(orders, everAccepted);
        return this;
    }

    Judge judge() {
        return judge(CustomerEvidence.of("alice", history, audit, calls));
    }

    Judge judge(CustomerEvidence evidence) {
        Terms terms = new Terms(
                clockError, allowStuck, budgets, faults, recoveries, limit, replays, List.of(stock), returnedRefunds);
        Judge part = new Judge(terms);
        part.judge(evidence);
        Judge whole = new Judge(terms);
        whole.tally().add(throughAFile(part.tally()));
        return whole;
    }

    /** As a part's findings reach the merge. */
    private static Tally throughAFile(Tally tally) {
        try {
            Path file = Files.createTempFile("part", ".json");
            new PartReport(PartReport.FORMAT, Part.WHOLE, Verifier.DEFAULT, null, Set.of(), Set.of(), List.of(), tally)
                    .write(file);
            PartReport report = PartReport.read(file);
            Files.delete(file);
            return report.tally();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Findings findings() {
        return judge().conclude();
    }

    private Story add(Exchange.Builder exchange) {
        history.add(exchange.build());
        return this;
    }

    private static Exchange.Builder reading(long at, int status, String id) {
        return exchange(at, status).setRead(Read.newBuilder().setOrderId(id));
    }

    private static Exchange.Builder exchange(long at, int status) {
        return Exchange.newBuilder()
                .setCustomer("alice")
                .setNode("http://node")
                .setSentMicros(at * 1_000)
                .setAnsweredMicros((at + 10) * 1_000)
                .setHttpStatus(status);
    }
}
