package larkspur.providers;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.engine.fence.Witness;
import larkspur.platform.Feature;
import larkspur.transport.Batches;

/** What a cluster requires of its adapters. An adapter declares its abilities by these names, and may declare others. */
public final class Abilities {
    /** @param from the ability is required as soon as this feature is on */
    private record Required(String name, Feature from, Set<String> providers) {}

    /** No cluster requires it, but no order is amended without it. */
    static final String AMENDMENTS = "amendments";

    private static final Pattern AMOUNT_STEP = Pattern.compile("amount_step:([A-Z]{3}):([1-9][0-9]{0,8})");

    private static final Set<String> BOTH = Set.of("payment", "warehouse");

    private static final List<Required> REQUIRED = List.of(
            new Required("dispatch", Feature.DISPATCH, Set.of("warehouse")),
            new Required(Witness.ERASURES, Feature.LASTING_ERASURES, BOTH),
            new Required("last_guard", Feature.LAST_GUARD, BOTH),
            new Required("lease", Feature.LEASE, BOTH),
            new Required("memo", Feature.MEMO, BOTH));

    private Abilities() {}

    /** All that a cluster of this release may require or use. */
    public static List<String> all() {
        return Stream.concat(REQUIRED.stream().map(Required::name), Stream.of(Batches.ABILITY, AMENDMENTS))
                .toList();
    }

    /** For each currency that these abilities name, the number of minor units that every amount must be a multiple of. */
    static Map<String, Long> amountSteps(Stream<String> declared) {
        return declared.map(AMOUNT_STEP::matcher)
                .filter(Matcher::matches)
                .collect(Collectors.toMap(
                        step -> step.group(1), step -> Long.valueOf(step.group(2)), Math::max, TreeMap::new));
    }

    /** The abilities that a cluster at this version requires of the provider, and that are not among the declared ones. */
    static List<String> missing(String provider, Set<String> declared, int clusterVersion) {
        return REQUIRED.stream()
                .filter(ability -> ability.providers.contains(provider) && ability.from.isOnAt(clusterVersion))
                .map(Required::name)
                .filter(name -> !declared.contains(name))
                .toList();
    }
}
