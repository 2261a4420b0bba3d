package larkspur.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.events.v1.Address;
import larkspur.intake.orders.Stamps;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.ShardMap;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Budgets;
import larkspur.verify.checks.Faults;
import larkspur.verify.checks.Finding;
import larkspur.verify.checks.Promise;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.AmendedContents;
import larkspur.verify.evidence.ErasedContents;
import larkspur.verify.evidence.ReturnedRefunds;
import org.jspecify.annotations.Nullable;

/** Judges a run that has come to rest: each of its histories by the checks of {@code verify}, and then all of them together. */
final class Verdict {
    /** While another shard has no leader, a shard may lack all but this part of its share of the backlog, since it has lent the rest. */
    private static final int LEAST_PART_OF_A_SHARE = 20;

    private final World world;
    private final List<Long> replaysOfEverything;
    private final Forks forks;
    private final List<String> failures = new ArrayList<>();

    Verdict(World world, List<Long> replaysOfEverything) {
        this.world = world;
        this.replaysOfEverything = replaysOfEverything;
        this.forks = world.backups.forks();
    }

    /** Returns what is broken, in words. */
    List<String> on(List<Exchange> recorded, List<Exchange> audited) {
        List<Exchange> all = ErasedContents.putBack(AmendedContents.putBack(
                Stream.concat(recorded.stream(), audited.stream()).toList()));
        List<Exchange> history = all.subList(0, recorded.size());
        List<Exchange> audit = all.subList(recorded.size(), all.size());
        List<Call> calls = world.providers.calls();
        Terms terms = terms(null);
        forks.replacements()
                .forEach(fork -> Evidence.words(
                                Recollection.before(fork, forks, history, calls).judgeUnfinished(terms).stream())
                        .forEach(finding -> failures.add("Before a restore, " + finding)));
        Evidence kept = Recollection.of(forks, history, audit, calls);
        failures.addAll(Evidence.words(Stream.concat(kept.judge(terms, world.story).stream(), earlyRefusals(kept))
                .filter(finding -> !isBookedAgainstATwin(finding, calls) && !isListedByTwoWrongClocks(finding))));
        failures.addAll(new AcrossRestores(forks, world.story).judge(history, audit));
        failures.addAll(new OldCopies(forks, world.story).judge(all));
        failures.addAll(new Dismissals(world.clients.dismissals(), calls).judge());
        checkChargesByKey(history, calls);
        calls.stream()
                .filter(call ->
                        call.getOperation().equals("book") && !call.getOnDispatch() && !world.beginsWithoutDispatch)
                .findFirst()
                .ifPresent(call -> failures.add(call.getKey() + " asked the warehouse to ship before the capture"));
        checkCrowding(kept);
        checkKeys(audit, ordersIn(audit) - ordersIn(kept.audit()));
        world.lookUps.judge(calls).ifPresent(failures::add);
        checkErasedRows(history, audit);
        new Evidence(history, audit, calls).tellFirst(failures, world.story);
        return failures;
    }

    /** Each refusal has a floor of its own, so neither a bad second nor a later split lowers that of another. */
    private Stream<Finding> earlyRefusals(Evidence evidence) {
        return evidence.history().stream()
                .filter(answer -> answer.getProblem().equals("backlog_full"))
                .map(this::floorOf)
                .distinct()
                .flatMap(
                        floor -> evidence
                                .judgeRefusals(
                                        refusal -> floorOf(refusal) == floor, terms(new Terms.BacklogLimit(floor, 0)))
                                .stream());
    }

    private long floorOf(Exchange refusal) {
        Leaders leaders = world.fleet.leaders();
        int founded = world.plan.shards();
        int shards = leaders.mostShardsBy(refusal.getAnsweredMicros());
        long share = Math.max(
                1, new ShardMap(founded, shards).smallestPartOf(world.fleet.backlogLimit() / founded * founded));
        return shards > 1 && leaders.wasAShardOutOfReach(refusal.getAnsweredMicros())
                ? Math.ceilDiv(share, LEAST_PART_OF_A_SHARE)
                : share;
    }

    /** Where the leases could not keep a twin out, one cluster may book an order whose hold the other has voided in cancelling it. */
    private boolean isBookedAgainstATwin(Finding finding, List<Call> calls) {
        List<String> done = calls.stream()
                .filter(call -> call.getOrder().equals(finding.order()) && Providers.wasHeard(call))
                .map(call -> call.getReason().isEmpty() ? call.getResult() : call.getReason())
                .toList();
        return finding.promise() == Promise.P19
                && calls.stream()
                        .anyMatch(call ->
                                call.getOrder().equals(finding.order()) && forks.mayHaveHadATwin(call.getCustomer()))
                && done.containsAll(List.of("cancelled", "voided", "booked", "unbooked"));
    }

    /** The stated limit of a list's order: there were two histories, and a node's clock and the warehouse's both put this id in the future. */
    private boolean isListedByTwoWrongClocks(Finding finding) {
        return finding.text().contains("listed above the newer")
                && finding.order() != null
                && world.providers.doesWarehouseEchoClocks()
                && !forks.all().isEmpty()
                && Stamps.millis(OrderRef.stampOf(finding.order()))
                        > world.story.now().toEpochMilli();
    }

    /** By the ledger and the requests alone, so that it holds whatever any history has shown. A card that a script gives to several keys names none. */
    private void checkChargesByKey(List<Exchange> history, List<Call> calls) {
        Map<String, String> keysByCard = history.stream()
                .filter(Exchange::hasPlace)
                .collect(toMap(
                        placing -> placing.getPlace().getPaymentToken(),
                        placing -> placing.getPlace().getKey() + " of " + placing.getCustomer(),
                        (one, other) -> one.equals(other) ? one : ""));
        keysByCard.values().removeIf(String::isEmpty);
        // A free order has no card.
        keysByCard.remove("");
        Map<String, String> keysByOrder = new HashMap<>();
        calls.forEach(
                call -> keysByOrder.computeIfAbsent(call.getOrder(), _ -> keysByCard.get(call.getPaymentToken())));
        Set<String> charged = new HashSet<>();
        for (Call call : calls) {
            String key = keysByOrder.getOrDefault(call.getOrder(), call.getOrder());
            if (call.getExecuted() && call.getOperation().equals("capture") && !charged.add(key)) {
                failures.add("P3 (Never charged twice): " + key + " was charged again, for order " + call.getOrder());
                return;
            }
        }
    }

    /** @param displaced how many orders have lost their key to another, and so are not in the evidence */
    private void checkKeys(List<Exchange> audit, long displaced) {
        Leaders.Keys keys = world.readRows(world.fleet.leaders()::keys);
        Set<String> listed = new HashSet<>();
        audit.forEach(page -> page.getOrdersList().forEach(order -> listed.add(order.getId())));
        if (!keys.withoutAnOrder().isEmpty()
                || !listed.containsAll(keys.leftBehind())
                || (!world.objectStores.isInUse() && keys.ordersWithoutOne().size() != displaced)) {
            failures.add("The keys are not those of the orders on the nodes and in the archive: " + keys);
        }
    }

    /** No two requests have the same name, and a stored address goes on with its first line. */
    private void checkErasedRows(List<Exchange> history, List<Exchange> audit) {
        Set<Long> erased = new HashSet<>();
        Set<Long> whole = new HashSet<>();
        audit.forEach(page -> page.getOrdersList()
                .forEach(order -> (order.getErased() ? erased : whole).add(order.getContentsDigest())));
        Set<String> erasedOrders = audit.stream()
                .flatMap(page -> page.getOrdersList().stream())
                .filter(SeenOrder::getErased)
                .map(SeenOrder::getId)
                .collect(Collectors.toSet());
        Stream<Contents.Address> later = history.stream()
                .map(Exchange::getRead)
                .filter(read -> read.getAmendment().hasShipTo() && erasedOrders.contains(read.getOrderId()))
                .map(read -> read.getAmendment().getShipTo());
        Stream<Contents.Address> first = history.stream()
                .map(exchange -> exchange.getPlace().getContents())
                .distinct()
                .filter(contents ->
                        erased.contains(OrderJson.digest(contents)) && !whole.contains(OrderJson.digest(contents)))
                .map(Contents::getShipTo);
        Stream.concat(first, later).forEach(address -> {
            Address start = Address.newBuilder()
                    .setName(address.getName())
                    .setLine1(address.getLine1())
                    .build();
            Set<Character> tables = world.readRows(() ->
                            world.fleet.leaders().rowsWith(start.toByteString().toString(ISO_8859_1)))
                    .keySet();
            if (!tables.isEmpty()) {
                failures.add(
                        "P31: the tables " + tables + " still have the address of the erased " + address.getName());
            }
        });
    }

    private static long ordersIn(List<Exchange> pages) {
        return pages.stream().mapToLong(Exchange::getOrdersCount).sum();
    }

    private void checkCrowding(Evidence evidence) {
        long pending = Crowding.peak(evidence.history());
        if (pending > world.plan.backlogLimit()) {
            failures.add("P9: " + pending + " orders were pending at once, past the backlog limit");
        }
    }

    /** Restores are judged here, where the time of each copy is known, so {@code verify} is told of none. */
    private Terms terms(Terms.@Nullable BacklogLimit floor) {
        return new Terms(
                Duration.ZERO,
                false,
                new Budgets.Given(world.plan.retryBudget()),
                Faults.UNRECORDED,
                larkspur.verify.checks.Recoveries.NONE,
                floor,
                replaysOfEverything,
                world.providers.stock(),
                ReturnedRefunds.NONE);
    }
}
