package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.api.v1.NodeReport.RegionProof;
import larkspur.directory.ClusterMap;
import larkspur.directory.v1.NodeRecord;
import larkspur.engine.fence.CallerNames;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.CallerFence;
import larkspur.node.ProviderConnector.Connection;
import larkspur.providers.HttpWitness;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a provider's new addresses lead to the same adapters as its present ones. Each must show the id and the fence that a shard has at
 * that region, and the calls that the present address shows. Orders are safe without this check, since an adapter takes no call
 * without its caller's fence. The check spares the cluster the outage that a mistyped address would be.
 */
record AddressCheck(ProviderConnector connector, ClusterMap clusterMap, Reports reports) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TIMEOUT_AT_PRESENT_ADDRESS = Duration.ofSeconds(2);

    /** What a check has found. Each cause is a clause, such as "https://b:9100 gives no list of fences". */
    sealed interface Finding {}

    record SameAdapters() implements Finding {}

    /** Only a restart of every node and a recovery can take the cluster there. */
    record OtherAdapters(String cause) implements Finding {}

    /** The addresses can't be used now, and may pass later. */
    record Unproven(String cause) implements Finding {}

    /** For an operator's command. Calls back with why the list can't replace the present one, if it can't. */
    void probe(ProviderKind provider, RegionUrls present, RegionUrls next, Consumer<Optional<String>> then) {
        Optional<URI> exposed = next.urls().stream()
                .filter(url -> !present.urls().contains(url) && !isPrivate(url))
                .findFirst();
        if (exposed.isPresent()) {
            then.accept(Optional.of(exposed.get() + " has no TLS, and this node runs without allow-plaintext"));
            return;
        }
        compare(
                provider,
                present,
                next,
                finding -> then.accept(
                        switch (finding) {
                            case SameAdapters _ -> Optional.empty();
                            case Unproven(String cause) -> Optional.of(cause);
                            case OtherAdapters(String cause) -> Optional.of(cause + ". " + ProviderAddresses.WAY_OUT);
                        }));
    }

    void compare(ProviderKind provider, RegionUrls present, RegionUrls next, Consumer<Finding> then) {
        if (next.fits(present)) {
            compareFrom(0, provider, present.urls(), next.urls(), then);
        } else {
            then.accept(new OtherAdapters("it has another number of regions than the cluster's " + present.text()));
        }
    }

    private boolean isPrivate(URI url) {
        return Urls.hasTls(url) || connector.allowsPlaintext() || Checks.isThisMachine(url);
    }

    private void compareFrom(
            int number, ProviderKind provider, List<URI> present, List<URI> next, Consumer<Finding> then) {
        if (number == next.size()) {
            then.accept(new SameAdapters());
            return;
        }
        Runnable goOn = () -> compareFrom(number + 1, provider, present, next, then);
        if (next.get(number).equals(present.get(number))) {
            goOn.run();
            return;
        }
        String region = provider.label() + "-r" + number;
        collectProofs(region, AddressCheck::hasFence, proofs -> {
            if (proofs.isEmpty()) {
                then.accept(new Unproven("no leader of a shard has named its fence at " + region));
                return;
            }
            compare(provider, present.get(number), next.get(number), proofs.getLast(), finding -> {
                if (finding instanceof SameAdapters) {
                    goOn.run();
                } else {
                    then.accept(finding);
                }
            });
        });
    }

    private static boolean hasFence(RegionProof proof) {
        return !proof.getFence().isEmpty();
    }

    /** Calls back once a proof has come that suffices, which is then the last, or once every node has been heard or given up. */
    private void collectProofs(String region, Predicate<RegionProof> suffices, Consumer<List<RegionProof>> then) {
        Set<Integer> awaited = new TreeSet<>(clusterMap.seats().stream()
                .map(NodeRecord::getNode)
                .filter(node -> !clusterMap.hasLeft(node))
                .toList());
        List<RegionProof> proofs = new ArrayList<>();
        for (Integer node : List.copyOf(awaited)) {
            reports.ask(node, report -> {
                if (!awaited.remove(node)) {
                    return;
                }
                report.stream()
                        .flatMap(given -> given.getRegionProofsList().stream())
                        .filter(proof -> proof.getRegion().equals(region))
                        .forEach(proofs::add);
                if (awaited.isEmpty() || (!proofs.isEmpty() && suffices.test(proofs.getLast()))) {
                    awaited.clear();
                    then.accept(proofs);
                }
            });
        }
    }

    /** What has been heard is collected first, so that the same adapter can only have heard more. */
    private void compare(ProviderKind provider, URI present, URI next, RegionProof proof, Consumer<Finding> then) {
        collectHeard(
                provider,
                present,
                proof,
                heard -> ask(
                        provider,
                        next,
                        proof,
                        TIMEOUT,
                        answer -> then.accept(
                                switch (answer) {
                                    case Witness.Failed(String error) ->
                                        new Unproven(next + " gives no list of fences: " + error);
                                    case Witness.Fences found -> judge(next, proof, heard, found);
                                })));
    }

    /** The present address may be down for good. The shards' leaders then say which of their calls it has answered. */
    private void collectHeard(ProviderKind provider, URI present, RegionProof proof, Consumer<List<CallerFence>> then) {
        ask(provider, present, proof, TIMEOUT_AT_PRESENT_ADDRESS, answer -> {
            if (answer instanceof Witness.Fences heard) {
                then.accept(heard.fences());
            } else {
                collectProofs(proof.getRegion(), _ -> false, proofs -> then.accept(answeredIn(proofs)));
            }
        });
    }

    private static List<CallerFence> answeredIn(List<RegionProof> proofs) {
        return proofs.stream()
                .flatMap(proof -> proof.getAnsweredMap().entrySet().stream())
                .map(answered -> {
                    Position position = Position.parse(answered.getValue());
                    return new CallerFence(answered.getKey(), position.fence(), Optional.of(position), 0);
                })
                .toList();
    }

    /** Lists the callers of every shard, since any one of them may have been idle since the copy was taken. */
    private void ask(
            ProviderKind provider, URI url, RegionProof proof, Duration timeout, Consumer<Witness.FencesAnswer> then) {
        Connection connection = connector.open(provider, url, 1);
        Iterator<String> families = IntStream.range(0, clusterMap.shardMap().founded())
                .mapToObj(shard -> CallerNames.familyPrefix(CallerNames.lineageIn(proof.getCaller()), shard))
                .iterator();
        list(new HttpWitness(connection.client(), timeout), families, new ArrayList<>(), answer -> {
            connection.close().run();
            then.accept(answer);
        });
    }

    /** One family at a time, since a large cluster's whole list would be longer than an answer may be. */
    private static void list(
            Witness witness, Iterator<String> families, List<CallerFence> all, Consumer<Witness.FencesAnswer> then) {
        witness.fences(families.next(), answer -> {
            if (!(answer instanceof Witness.Fences found)) {
                then.accept(answer);
                return;
            }
            all.addAll(found.fences());
            if (families.hasNext()) {
                list(witness, families, all, then);
            } else {
                then.accept(new Witness.Fences(all, List.of(), found.adapter(), 0));
            }
        });
    }

    /** @param before what the present address is known to have heard */
    static Finding judge(URI url, RegionProof proof, List<CallerFence> before, Witness.Fences found) {
        Map<String, CallerFence> byCaller = found.fences().stream()
                .collect(Collectors.toMap(CallerFence::caller, each -> each, (first, _) -> first));
        Optional<CallerFence> held = Optional.ofNullable(byCaller.get(proof.getCaller()));
        if (!proof.getAdapter().isEmpty() && !proof.getAdapter().equals(found.adapter())) {
            return new OtherAdapters("%s is another adapter than %s, whose id is %s"
                    .formatted(url, proof.getRegion(), proof.getAdapter()));
        }
        if (proof.getFence().isEmpty()) {
            return new OtherAdapters(
                    "no fence has ever been installed at %s, so nothing shows that %s leads to the same adapter"
                            .formatted(proof.getRegion(), url));
        }
        if (held.isEmpty() || held.get().fence().isOlderThan(Fence.parse(proof.getFence()))) {
            return new OtherAdapters("%s lacks this cluster's fence at %s, so it is another adapter or an old copy"
                    .formatted(url, proof.getRegion()));
        }
        return before.stream().anyMatch(heard -> lacksCallsOf(heard, byCaller.get(heard.caller())))
                ? new Unproven("%s lacks calls that %s has heard, so its database is an old copy"
                        .formatted(url, proof.getRegion()))
                : new SameAdapters();
    }

    /** Under a later fence it is no copy, and the shard will close for a recovery unless that fence is its own. */
    private static boolean lacksCallsOf(CallerFence heard, @Nullable CallerFence held) {
        return held == null
                || held.fence().isOlderThan(heard.fence())
                || (held.fence().equals(heard.fence()) && highestOf(held).compareTo(highestOf(heard)) < 0);
    }

    private static String highestOf(CallerFence held) {
        return held.highest().map(Position::text).orElse("");
    }
}
