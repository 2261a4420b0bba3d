package larkspur.backup;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import larkspur.backup.v1.ChainState;
import larkspur.spi.Fence;

/**
 * What a leader finds in the store before it begins a chain.
 *
 * @param chain the latest under the leader's fence, or else the latest of all
 * @param state of its last segment. Empty, but for the damage, if that can't be read
 * @param overtaken whether a chain under another fence is later still
 */
record Survey(Chain chain, long lastSegment, ChainState state, Optional<String> damage, boolean overtaken) {
    /** Blocks. Empty if the store has nothing of the group. */
    static Optional<Survey> of(GroupFolder folder, Fence own, Optional<StoreMark> mark) throws IOException {
        // The store may come or go between two reads.
        StoreMark.require(mark, folder.files());
        Optional<Survey> latest = latest(folder, own);
        StoreMark.require(mark, folder.files());
        return latest;
    }

    /** A chain under an old secret shows no base, so the next begins with one of its own, and the latest state needs only the current secret. */
    private static ChainState stateAt(Chain chain, long segment) throws IOException {
        ChainState state = chain.read(segment).getState();
        return chain.folder().files().needsOldSecret(chain.segmentPath(segment))
                ? state.toBuilder()
                        .clearBase()
                        .clearBegunBases()
                        .clearForkedAt()
                        .build()
                : state;
    }

    private static Optional<Survey> latest(GroupFolder folder, Fence own) throws IOException {
        List<Chain> all = folder.chains();
        for (Chain chain : all.reversed().stream()
                .sorted(Comparator.comparing(each -> !each.fence().equals(own)))
                .toList()) {
            long last = chain.lastSegment();
            if (last >= 0) {

                boolean overtaken =
                        chain.fence().equals(own) && !all.getLast().fence().equals(own);
                try {
                    chain.mend(last);
                    return Optional.of(new Survey(chain, last, stateAt(chain, last), Optional.empty(), overtaken));
                } catch (DamagedBackup e) {
                    return Optional.of(new Survey(
                            chain,
                            last,
                            ChainState.getDefaultInstance(),
                            Optional.ofNullable(e.getMessage()),
                            overtaken));
                }
            }
        }
        return Optional.empty();
    }
}
