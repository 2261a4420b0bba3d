package larkspur.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;
import larkspur.backup.v1.ChainStateOrBuilder;
import larkspur.backup.v1.LogSegment;

/** A state of one group that the store can give back: that at the end of a segment, from a base and the segments since. Its methods that can fail block. */
record RestorePoint(Chain chain, long segment, ChainState state) {
    /** Consecutive segments of one chain, without the entries after an index. */
    record Span(Chain chain, long first, long last, long lastIndex) {
        Span upTo(long index) {
            return new Span(chain, first, last, Math.min(lastIndex, index));
        }

        LogSegment read(long number) throws IOException {
            LogSegment whole = chain.read(number);
            long surplus = whole.getState().getLast().getIndex() - lastIndex;
            if (surplus <= 0) {
                return whole;
            }
            LogSegment.Builder cut = whole.toBuilder()
                    .clearEntries()
                    .addAllEntries(whole.getEntriesList()
                            .subList(0, (int) Math.max(0, whole.getEntriesCount() - surplus)));
            cut.getStateBuilder().setBehindSinceMillis(0).getLastBuilder().setIndex(lastIndex);
            return cut.build();
        }

        long count() {
            return last - first + 1;
        }
    }

    /**
     * The latest in these chains. A deposed leader's last segment can land after the next leader has begun its chain, so a chain that has yet to
     * reach its own term is compared with the one before.
     */
    static Optional<RestorePoint> latest(List<Chain> chains, Restore.Choice choice) throws IOException {
        RestorePoint best = null;
        for (Chain chain : chains.reversed()) {
            if (best != null && !chain.fence().equals(best.chain.fence())) {
                break;
            }
            RestorePoint end = new SegmentSearch(chain, choice).run();
            if (end != null
                    && (end.state.hasBase()
                            || (end.state.hasForkedAt() && !end.state.getName().isEmpty()))) {
                best = best == null
                                || end.state.getLast().getIndex()
                                        > best.state.getLast().getIndex()
                        ? end
                        : best;
                if (end.state.getLast().getTerm() == chain.term()) {
                    break;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    static RestorePoint at(Chain chain, long segment) throws IOException {
        return new RestorePoint(chain, segment, chain.read(segment).getState());
    }

    BaseRef base() {
        return state.getBase();
    }

    /** The segments from the base to here, in order. */
    List<Span> spans() throws IOException {
        List<Span> spans = new ArrayList<>();
        for (RestorePoint end = this;
                ;
                end = at(chain.folder().chain(end.state.getParent()), end.state.getParentSegment())) {
            boolean isFirst = state.hasBase()
                    ? end.chain.name().equals(base().getChain())
                    : end.state.getParent().isEmpty();
            spans.addFirst(new Span(end.chain, isFirst ? base().getFirstSegment() : 0, end.segment, Long.MAX_VALUE));
            if (isFirst) {
                return spans;
            }
        }
    }

    /** The same state from the base before, or if there is none, the latest state of the chains before this base's. */
    Optional<RestorePoint> withoutItsBase(Restore.Choice choice) throws IOException {
        Optional<RestorePoint> same = Optional.empty();
        try {
            same = fromEarlierBase();
        } catch (DamagedBackup e) {
            choice.onDamage().accept(e);
        }
        return same.isPresent()
                ? same
                : latestBefore(state.hasBase() ? chain.folder().chain(base().getChain()) : chain, choice);
    }

    /** Whether this base or an earlier one was begun before the group made any split from this one on. */
    boolean hasBaseBefore(int split, Restore.Choice choice) throws IOException {
        for (Optional<RestorePoint> each = Optional.of(this);
                each.isPresent();
                each = each.get().withoutItsBase(choice)) {
            RestorePoint point = each.get();
            try {
                if (!point.state.hasBase()
                        || point.stateBeforeBase().getChildrenMap().keySet().stream()
                                .allMatch(child -> child < split)) {
                    return true;
                }
            } catch (DamagedBackup _) {
                // Only a replay can tell.
                return true;
            }
        }
        return false;
    }

    private ChainState stateBeforeBase() throws IOException {
        return chain.folder()
                .chain(base().getChain())
                .read(base().getFirstSegment() - 1)
                .getState();
    }

    /** The same state from the base before, which may be the parent's. */
    Optional<RestorePoint> fromEarlierBase() throws IOException {
        if (!state.hasBase()) {
            return Optional.empty();
        }
        ChainState before = stateBeforeBase();
        ChainState.Builder same = before.hasBase()
                ? state.toBuilder().setBase(before.getBase())
                : state.toBuilder().clearBase();
        return Optional.of(new RestorePoint(chain, segment, same.build())).filter(_ -> isRestorable(before));
    }

    /** The log up to this state has all that had committed by this time of day. It is 0 if no such time is known. */
    static long completeMillis(ChainStateOrBuilder state) {
        return state.hasBehindSinceMillis() ? state.getBehindSinceMillis() : state.getAtMillis();
    }

    static boolean isRestorable(ChainStateOrBuilder state) {
        return state.hasBase() || state.hasForkedAt();
    }

    static Optional<RestorePoint> latestBefore(Chain chain, Restore.Choice choice) throws IOException {
        return latest(
                chain.folder().chains().stream()
                        .filter(other -> other.isBefore(chain.name()))
                        .toList(),
                choice);
    }
}
