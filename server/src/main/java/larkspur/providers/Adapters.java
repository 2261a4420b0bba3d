package larkspur.providers;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;

/** Holds every region of both providers to the {@link Abilities} that the cluster's version requires. For the loop's thread. */
public final class Adapters {
    private final Loop loop;
    private final IntSupplier clusterVersion;
    private final List<CheckedAdapter> all = new ArrayList<>();

    /** @param clusterVersion is 0 until this node has heard it */
    public Adapters(Loop loop, IntSupplier clusterVersion) {
        this.loop = loop;
        this.clusterVersion = clusterVersion;
    }

    /** Returns the provider's regions again, each of which now gets calls only while it declares what is required. */
    public List<HttpClient> checked(String provider, List<HttpClient> regions) {
        List<HttpClient> checked = new ArrayList<>();
        for (HttpClient region : regions) {
            String name = "the " + provider + " adapter" + (regions.size() == 1 ? "" : " of region " + checked.size());
            CheckedAdapter adapter = new CheckedAdapter(loop, provider, name, region, clusterVersion);
            adapter.watch();
            all.add(adapter);
            checked.add(adapter);
        }
        return List.copyOf(checked);
    }

    /** Whether some region of each provider has declared its abilities to this node. */
    public boolean haveDeclared() {
        return all.stream()
                .collect(Collectors.toMap(CheckedAdapter::provider, CheckedAdapter::hasDeclared, Boolean::logicalOr))
                .values()
                .stream()
                .allMatch(heard -> heard);
    }

    /** Calls back with the name of an adapter that takes no amended order. That one is asked again first, since it may just have been upgraded. */
    public void findOneWithoutAmendments(Consumer<Optional<String>> callback) {
        withoutAmendments()
                .ifPresentOrElse(
                        unable -> unable.checkFor(
                                clusterVersion.getAsInt(),
                                _ -> callback.accept(withoutAmendments().map(CheckedAdapter::name))),
                        () -> callback.accept(Optional.empty()));
    }

    private Optional<CheckedAdapter> withoutAmendments() {
        return all.stream()
                .filter(adapter -> adapter.isKnownToLack(Abilities.AMENDMENTS))
                .findFirst();
    }

    /** For each currency that payment counts in larger steps than its minor unit, that step. */
    public Map<String, Long> amountSteps() {
        return Abilities.amountSteps(all.stream().flatMap(adapter -> adapter.declared().stream()));
    }

    /** A sentence for each adapter that gets no calls for what it lacks. */
    public List<String> shortfalls() {
        return all.stream().flatMap(adapter -> adapter.shortfall().stream()).toList();
    }

    /** Asks every adapter now, and calls back with why the cluster must not be raised to this version, if it must not. */
    public void checkFor(int version, Consumer<Optional<String>> callback) {
        List<Optional<String>> answers = new ArrayList<>();
        for (CheckedAdapter adapter : all) {
            adapter.checkFor(version, objection -> {
                answers.add(objection);
                if (answers.size() == all.size()) {
                    callback.accept(answers.stream()
                            .flatMap(Optional::stream)
                            .sorted()
                            .reduce((first, second) -> first + "; " + second));
                }
            });
        }
    }
}
