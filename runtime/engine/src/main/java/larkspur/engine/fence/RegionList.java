package larkspur.engine.fence;

import java.util.List;

/**
 * The regions of a group's providers, as this node lists them.
 *
 * @param called those that have the group's customers now
 * @param witnessing the same of the providers that only the shard's other groups call. The group has a lease there too
 * @param anchor the provider at which every group of a shard gets its first fence, or "" if there is no provider
 */
public record RegionList(List<Region> called, List<Region> all, List<Region> witnessing, String anchor) {
    List<String> namesOfWitnessing() {
        return witnessing.stream().map(Region::name).toList();
    }

    /** Leaves out the regions of the providers at which the group has only a lease. */
    List<String> ofOwnProviders(List<String> names) {
        return names.stream()
                .filter(name -> witnessing.stream().noneMatch(region -> name.startsWith(region.provider() + "-r")))
                .toList();
    }

    /** Two lists with the same entries give each customer the same region. */
    List<String> entries() {
        return all.stream()
                .map(region -> region.serves() ? region.name() : "former " + region.name())
                .toList();
    }

    List<Region> named(List<String> names) {
        return all.stream().filter(region -> names.contains(region.name())).toList();
    }

    /** While each provider has one region, a customer can't move without a change in the regions that the group calls. */
    List<String> toStore() {
        return all.stream().anyMatch(region -> region.number() > 0) ? entries() : List.of();
    }
}
