package larkspur.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    /** Returns the broken promises. The life of the first order that one names is added to the story. */
    List<String> judge(Terms terms, BiPredicate<OrderEvidence, String> excuses, Story story) {
        Map<String, String> owners = owners();
        Judge judge = examine(terms, owners);
        Findings findings = judge.conclude();
        List<String> broken = new ArrayList<>();
        for (Promise promise : findings.broken()) {
            findings.examples(promise).stream()
                    .filter(finding -> !isExcused(finding, excuses, owners))
                    .findFirst()
                    .ifPresent(finding -> broken.add(promise + " (" + promise.title + "): " + finding));
        }
        if (!judge.census().byHand().isEmpty()) {
            broken.add("Orders that nobody placed: " + judge.census().byHand());
        }
        count(judge, findings, story);
        broken.stream()
                .flatMap(text -> owners.keySet().stream().filter(text::contains))
                .findFirst()
                .ifPresent(order -> tell(order, story));
        return broken;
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
                        List.of(),
                        List.of(),
                        calls.stream()
                                .filter(call -> call.getOrder().equals(id))
                                .toList())
                        .orders()
                        .stream())
                .anyMatch(order -> excuses.test(order, finding));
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
        Stream.concat(audits.keySet().stream(), ledgers.keySet().stream())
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
