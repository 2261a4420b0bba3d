package larkspur.simulation;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Finding;
import larkspur.verify.checks.Findings;
import larkspur.verify.checks.Judge;
import larkspur.verify.checks.Promise;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.CustomerEvidence;

/** What the clients were told and what the providers did, for the checks of {@code verify}. */
record Evidence(List<Exchange> history, List<Exchange> audit, List<Call> calls) {
    /** Every finding, and what the evidence reached, which is added to the story's counts. */
    List<Finding> judge(Terms terms, Story story) {
        List<Finding> found = new ArrayList<>();
        Judge judge = examine(terms, found::add);
        count(judge, judge.conclude(), story);
        if (!judge.census().byHand().isEmpty()) {
            found.add(new Finding(
                    Promise.P18,
                    null,
                    "orders that nobody placed: " + judge.census().byHand()));
        }
        return found;
    }

    /** The same for a history that a restore cut short, and that so has no audit. */
    List<Finding> judgeUnfinished(Terms terms) {
        return only(
                terms, promise -> !Set.of(Promise.P1, Promise.P2, Promise.P8).contains(promise));
    }

    /** Judges P8 for these refusals alone. */
    List<Finding> judgeRefusals(Predicate<Exchange> refusals, Terms terms) {
        Predicate<Exchange> isRefusal = exchange -> exchange.getProblem().equals("backlog_full");
        if (history.stream().noneMatch(isRefusal.and(refusals))) {
            return List.of();
        }
        return new Evidence(
                        history.stream().filter(isRefusal.negate().or(refusals)).toList(), audit, calls)
                .only(terms, Promise.P8::equals);
    }

    /** The first finding of each promise, in words. */
    static List<String> words(Stream<Finding> findings) {
        Map<Promise, String> first = new EnumMap<>(Promise.class);
        findings.forEach(finding -> first.putIfAbsent(
                finding.promise(), finding.promise() + " (" + finding.promise().title + "): " + finding.text()));
        return List.copyOf(first.values());
    }

    /** Adds the life of the first order that a failure names to the story. */
    void tellFirst(List<String> failures, Story story) {
        Set<String> orders = owners().keySet();
        failures.stream()
                .flatMap(text -> orders.stream().filter(text::contains))
                .findFirst()
                .ifPresent(order -> tell(order, story));
    }

    private List<Finding> only(Terms terms, Predicate<Promise> promises) {
        List<Finding> found = new ArrayList<>();
        examine(terms, found::add).conclude();
        found.removeIf(finding -> !promises.test(finding.promise()));
        return found;
    }

    private Map<String, String> owners() {
        Map<String, String> owners = new LinkedHashMap<>();
        Stream.concat(history.stream(), audit.stream())
                .flatMap(exchange -> exchange.getOrdersList().stream())
                .forEach(order -> owners.putIfAbsent(order.getId(), order.getCustomer()));
        calls.stream()
                .filter(call -> !call.getCustomer().isEmpty())
                .forEach(call -> owners.putIfAbsent(call.getOrder(), call.getCustomer()));
        return owners;
    }

    private Judge examine(Terms terms, Consumer<Finding> listener) {
        Map<String, String> owners = owners();
        var histories = history.stream().collect(Collectors.groupingBy(Exchange::getCustomer));
        var ledgers =
                calls.stream().collect(Collectors.groupingBy(call -> owners.getOrDefault(call.getOrder(), "nobody")));
        var audits = audit.stream().collect(Collectors.groupingBy(Exchange::getCustomer));

        Judge judge = Judge.reportingTo(listener, terms);
        Stream.of(histories.keySet(), audits.keySet(), ledgers.keySet())
                .flatMap(Set::stream)
                .distinct()
                .sorted()
                .forEach(customer -> judge.judge(CustomerEvidence.of(
                        customer,
                        histories.getOrDefault(customer, List.of()),
                        audits.getOrDefault(customer, List.of()),
                        ledgers.getOrDefault(customer, List.of()))));
        return judge;
    }

    private void count(Judge judge, Findings findings, Story story) {
        judge.census().recorded().forEach((status, orders) -> story.count("orders " + status, orders));
        story.count("orders that no 202 named", judge.census().resolved());
        story.count("shipments", findings.checked(Promise.P30));
        story.count("orders erased", findings.checked(Promise.P31));
        story.count("sightings", findings.checked(Promise.P6));
        story.count("sightings of stuck orders", findings.checked(Promise.P12));
        calls.forEach(call -> story.count("calls " + call.getResult(), 1));
        history.stream()
                .filter(Exchange::hasPlace)
                .forEach(place ->
                        story.count("placing answered " + place.getHttpStatus() + " " + place.getProblem(), 1));
    }

    private void tell(String id, Story story) {
        for (Call call : calls) {
            if (call.getOrder().equals(id)) {
                story.tell(
                        call.getExecutedMicros(),
                        () -> "    provider: %s %s: %s"
                                .formatted(
                                        call.getOperation(),
                                        (call.getKey() + " " + call.getOf())
                                                .replace(id, "…")
                                                .strip(),
                                        call.getResult() + " " + call.getReason() + " " + call.getPosition()));
            }
        }
        Stream.concat(history.stream(), audit.stream())
                .forEach(exchange -> exchange.getOrdersList().stream()
                        .filter(order -> order.getId().equals(id))
                        .forEach(order -> story.tell(
                                exchange.getAnsweredMicros(),
                                () -> "    %s shows version %d: %s at %s, replays %d, attempt %d, hold %s, %s %s"
                                        .formatted(
                                                exchange.getNode(),
                                                order.getVersion(),
                                                order.getStatus(),
                                                order.getStep(),
                                                order.getReplays(),
                                                order.getAttempt(),
                                                order.getHold(),
                                                order.getCharge(),
                                                order.getReason()))));
    }
}
