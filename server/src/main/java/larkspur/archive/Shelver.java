package larkspur.archive;

import com.google.protobuf.ByteString;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Shelve;

/** Has a shard name the files that this node has written, once it is sure that they are in the cluster's archive and will move with it. */
record Shelver(Intakes intakes, Labels labels, PeerReadCheck witnesses, StoreWorker worker) {
    /** @param index the last file that was written */
    void shelve(Home home, int shard, Shelve.Builder shelve, ByteString index, Runnable then, Runnable otherwise) {
        witnesses.confirm(shelve.getArchive(), shard, index, found -> {
            if (!found) {
                worker.complain("other nodes don't find what this one has written to " + home.address()
                        + ". Some node may see a copy of the archive, or their archive may be down");
                otherwise.run();
                return;
            }
            labels.confirm(home, stillHome -> {
                if (stillHome) {
                    ask(shard, shelve, then, otherwise);
                } else {
                    otherwise.run();
                }
            });
        });
    }

    /** By itself, only for slices that name no new file. */
    void ask(int shard, Shelve.Builder shelve, Runnable then, Runnable otherwise) {
        intakes.ask(
                shard,
                ArchiveRequest.newBuilder().setShelve(shelve),
                reply -> reply.filter(answer -> answer.getChore().getDone())
                        .ifPresentOrElse(_ -> then.run(), otherwise));
    }
}
