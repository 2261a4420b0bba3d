package larkspur.archive;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Shelve;
import larkspur.intake.v1.Slice;
import larkspur.spi.Bytes;

/** Has a slice's lost indexes rebuilt, and the shard name what comes of that. */
record IndexRepair(RandomGenerator random, Intakes intakes, Shelver shelver, StoreWorker worker, Sizes sizes) {
    /** Calls back once, with whether the lookup's slice has changed. It stops at the first index that changes it. */
    void mend(Home home, int shard, Lookup lookup, List<Run> lost, Consumer<Boolean> then) {
        if (lost.isEmpty()) {
            then.accept(false);
            return;
        }
        Runnable next = () -> mend(home, shard, lookup, lost.subList(1, lost.size()), then);
        new Attempt(this, home, shard, lookup, lost.getFirst(), () -> then.accept(true), next).start();
    }

    private record Attempt(
            IndexRepair with, Home home, int shard, Lookup lookup, Run lost, Runnable ifChanged, Runnable otherwise) {
        void start() {
            int folder = with.intakes.folderOf(shard);
            trace(
                    lost,
                    new IndexRebuild(
                            home.orders(lookup.getArchive(), folder),
                            home.indexes(lookup.getArchive(), folder),
                            lookup.getSlices(0),
                            lost,
                            with.sizes.fanOut()));
        }

        /** An index from before cluster version 5 has no known origin, and may have had a later copy of any order. */
        private void trace(Run index, IndexRebuild rebuild) {
            with.intakes.ask(
                    shard,
                    ArchiveRequest.newBuilder().setOriginOf(index.getRoot().getFile()),
                    reply -> reply.map(Reply::getChore)
                            .filter(ArchiveResult::hasOrigin)
                            .ifPresentOrElse(
                                    known -> work(
                                            () -> rebuild.take(known.getOrigin()),
                                            next -> next.ifPresentOrElse(
                                                    older -> trace(older, rebuild), () -> finish(rebuild))),
                                    otherwise));
        }

        private void finish(IndexRebuild rebuild) {
            ByteString nonce = Bytes.of(with.random.nextLong(), with.random.nextLong());
            work(() -> rebuild.finish(nonce), successor -> {
                if (successor.equals(Optional.of(lost))) {
                    otherwise.run();
                } else {
                    shelve(successor);
                }
            });
        }

        private void shelve(Optional<Run> successor) {
            Slice slice = lookup.getSlices(0);
            List<Run> runs = Bytes.decode(Index.parser(), slice.getIndex()).getRunsList().stream()
                    .flatMap(run -> run.equals(lost) ? successor.stream() : Stream.of(run))
                    .toList();
            Run run = successor.orElse(Run.getDefaultInstance());
            ByteString written =
                    (run.hasGap() ? run.getGap().getStandIn() : run).getRoot().getFile();
            Shelve.Builder shelve = Shelve.newBuilder()
                    .setArchive(lookup.getArchive())
                    .setEdition(lookup.getEdition())
                    .addSlices(slice.toBuilder().setIndex(Packer.indexOf(runs)))
                    .setHasGap(run.hasGap());
            if (written.isEmpty()) {
                with.shelver.ask(shard, shelve, ifChanged, otherwise);
                return;
            }
            if (!run.hasGap()) {
                shelve.getOriginBuilder().setIndex(written).setTakenIn(Packer.indexOf(List.of(lost)));
            }
            with.shelver.shelve(home, shard, shelve, written, ifChanged, otherwise);
        }

        private <T> void work(StoreWorker.Work<T> work, Consumer<T> goOn) {
            with.worker.run(() -> home.within(work), result -> result.ifPresentOrElse(goOn, otherwise));
        }
    }
}
