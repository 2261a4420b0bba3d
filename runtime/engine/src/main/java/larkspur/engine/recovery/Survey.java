package larkspur.engine.recovery;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.engine.fence.CallerNames;
import larkspur.engine.fence.Region;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.CallerFence;

/**
 * What one region holds of a shard's family.
 *
 * @param adapter its lasting id, or "" if it declares none
 * @param fences of the shard's own names, and of those that were split off from its buckets in a history that it has forgotten
 * @param usurpers of the shards that it was split off from, if an earlier copy of one may have kept its buckets or taken them back
 * @param ancestors the names of all the shards that it was split off from
 * @param unfenced the names of the first kind that have calls and no fence. An adapter that was written for 0.4.0 gives none
 * @param laterMarks the {@link RegionMarks} that are later than the shard's data
 * @param markedVersion see {@link Witness.Fences}
 */
record Survey(
        Region region,
        String adapter,
        List<CallerFence> fences,
        List<CallerFence> usurpers,
        List<String> ancestors,
        List<String> unfenced,
        List<String> laterMarks,
        int markedVersion) {
    Optional<CallerFence> of(String caller) {
        return Stream.concat(fences.stream(), usurpers.stream())
                .filter(each -> each.caller().equals(caller))
                .findFirst();
    }

    /** Those of the shard and its forgotten descendants. */
    List<String> names() {
        return Stream.concat(fences.stream().map(CallerFence::caller), unfenced.stream())
                .toList();
    }

    /** Several regions' addresses may lead to one adapter. One without an id is told by what it holds. */
    boolean isOfSameAdapterAs(Survey other) {
        return adapter.equals(other.adapter) && (!adapter.isEmpty() || fences.equals(other.fences));
    }

    /** Whether the region has been in another list than the shard's data knows, or had another number. */
    boolean showsAnotherList() {
        return !laterMarks.isEmpty() || names().stream().anyMatch(name -> !name.equals(CallerNames.at(region, name)));
    }
}
