package larkspur.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Findings;
import larkspur.verify.checks.Judge;
import larkspur.verify.checks.Promise;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;

/** What the clients were told and what the providers did, for the checks of {@code verify}. */
record Evidence(List<Exchange> history, List<Exchange> audit, List<Call> calls) {
    private static final Set<Promise> NEED_AN_AUDIT = Set.of(Promise.P1, Promise.P2, Promise.P8);

    /** Returns the broken promises. The life of the first order that one names is added to the story. */
    List<String> judge(Terms terms, BiPredicate<OrderEvidence, String> excuses, Story story) {
        Map<String, String> owners = owners();
        Judge judge = examine(terms, owners);
        Findings findings = judge.conclude();
        List<String> broken = unexcused(findings, findings.broken(), excuses, owners);
        if (!judge.census().byHand().isEmpty()) {
            broken.add("Orders that nobody placed: " + judge.census().byHand());
        }
        count(judge, findings, story);
        tellFirst(broken, owners, story);
        return broken;
    }

    /** The same for a run that a restore cut short, and that so has no audit. */
    List<String> judgeUnfinished(Terms terms, BiPredicate<OrderEvidence, String> excuses, Story story) {
        Map<String, String> owners = owners();
        Findings findings = examine(terms, owners).conclude();
        List<Promise> promises = findings.broken().stream()
                .filter(promise -> !NEED_AN_AUDIT.contains(promise))
                .toList();
        List<String> broken = unexcused(findings, promises, excuses, owners);
        tellFirst(broken, owners, story);
        return broken.stream().map(finding -> "Before a restore, " + finding).toList();
    }

    private List<String> unexcused(
            Findings findings,
            List<Promise> promises,
            BiPredicate<OrderEvidence, String> excuses,
            Map<String, String> owners) {
        List<String> broken = new ArrayList<>();
        for (Promise promise : promises) {
            findings.examples(promise).stream()
                    .filter(finding -> !isExcused(finding, excuses, owners))
                    .findFirst()
                    .ifPresent(finding -> broken.add(promise + " (" + promise.title + "): " + finding));
        }
        return broken;
    }

    private void tellFirst(List<String> broken, Map<String, String> owners, Story story) {
        broken.stream()
                .flatMap(text -> owners.keySet().stream().filter(text::contains))
                .findFirst()
                .ifPresent(order -> tell(order, story));
    }

    /** Judges P8 alone, so the history may lack some refusals. */
    List<String> earlyRefusals(Terms terms) {
        return examine(terms, owners()).conclude().examples(Promise.P8).stream()
                .limit(1)
                .map(example -> "P8, while every shard had a leader: " + example)
                .toList();
    }

    private boolean isExcused(String finding, BiPredicate<OrderEvidence, String> excuses, Map<String, String> owners) {
        return owners.keySet().stream()
                .filter(finding::contains)
                .flatMap(id -> CustomerEvidence.of(
                                owners.getOrDefault(id, ""),
                                showing(id, history),
                                showing(id, audit),
                                calls.stream()
                                        .filter(call -> call.getOrder().equals(id))
                                        .toList())
                        .orders()
                        .stream()
                        .filter(order -> order.id().equals(id)))
                .anyMatch(order -> excuses.test(order, finding));
    }

    private static List<Exchange> showing(String id, List<Exchange> exchanges) {
        return exchanges.stream()
                .filter(exchange -> exchange.getOrdersList().stream()
                        .anyMatch(order -> order.getId().equals(id)))
                .toList();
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

    private Judge examine(Terms terms, Map<String, String> owners) {
        var histories = history.stream().collect(Collectors.groupingBy(Exchange::getCustomer));
        var ledgers =
                calls.stream().collect(Collectors.groupingBy(call -> owners.getOrDefault(call.getOrder(), "nobody")));
        var audits = audit.stream().collect(Collectors.groupingBy(Exchange::getCustomer));

        Judge judge = Judge.keepingEveryExample(terms);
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
                                        call.getResult()));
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
