package larkspur.archive;

import com.google.protobuf.ByteString;
import java.time.Duration;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Restore;
import larkspur.platform.Loop;
import larkspur.platform.PeriodicJobs;

/** Brings back the archived orders for which events are waiting, in the shards that this node leads. Its rounds also bring their counts of orders. */
final class ArchiveRecall {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Loop loop;
    private final PeriodicJobs.Job job;
    private final Intakes intakes;
    private final Reader reader;
    private final SaleWatch sale;
    private boolean passedOneOver;

    ArchiveRecall(Loop loop, PeriodicJobs jobs, Intakes intakes, Reader reader, SaleWatch sale) {
        this.loop = loop;
        this.job = jobs.add("the fetching of archived orders for which events wait", PATIENCE);
        this.intakes = intakes;
        this.reader = reader;
        this.sale = sale;
    }

    void visitFrom(int first) {
        for (int shard = first; shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                visit(shard, ByteString.EMPTY);
                return;
            }
        }
        if (passedOneOver) {
            job.failed("an order could not be read from the archive");
        } else {
            job.succeeded();
        }
        passedOneOver = false;
        sale.endRound();
        loop.schedule(PERIOD, () -> visitFrom(0));
    }

    private void visit(int shard, ByteString from) {
        intakes.ask(shard, ArchiveRequest.newBuilder().setFindWanted(from), reply -> {
            reply.ifPresent(answer -> sale.count(shard, answer.getChore().getAccepted()));
            reply.filter(Reply::hasLookup)
                    .ifPresentOrElse(wanted -> restore(shard, wanted.getLookup()), () -> visitFrom(shard + 1));
        });
    }

    /** One that can't be read now is passed over until the next round. */
    private void restore(int shard, Lookup wanted) {
        reader.find(shard, wanted, true, found -> {
            if (!found.whole()) {
                passedOneOver = true;
                visit(shard, wanted.getTo());
                return;
            }
            Restore.Builder restore = Restore.newBuilder()
                    .setEdition(wanted.getEdition())
                    .setTimeline(wanted.getTimeline())
                    .setCopy(found.copies().stream()
                            .findFirst()
                            .orElse(Copy.newBuilder().setKey(wanted.getFrom()).build()));
            intakes.ask(shard, ArchiveRequest.newBuilder().setRestore(restore), _ -> visit(shard, wanted.getTo()));
        });
    }
}
