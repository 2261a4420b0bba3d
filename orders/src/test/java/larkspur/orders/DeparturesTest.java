package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.OrderRef;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Copies;
import larkspur.intake.v1.Gather;
import larkspur.intake.v1.Gathered;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Shelve;
import larkspur.intake.v1.Slice;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.Test;

/** Whose lists a shard sends to the archive's files. */
class DeparturesTest {
    private static final String ADA = "ada";
    private static final String NEIGHBOUR = "neighbour-14380404";
    private static final String STRANGER = "stranger";

    private final RulesBench bench = new RulesBench(1, 10_000);

    @Test
    void customersWhoShareARowAreToldApart() {
        assertThat(OrderRef.prefixOf(NEIGHBOUR).substring(0, 3))
                .isEqualTo(OrderRef.prefixOf(ADA).substring(0, 3));
        archiveAnOrderOf(ADA);
        assertThat(needsFiles(ADA)).isTrue();
        assertThat(needsFiles(NEIGHBOUR)).isFalse();

        archiveAnOrderOf(NEIGHBOUR);
        assertThat(needsFiles(ADA)).isTrue();
        assertThat(needsFiles(NEIGHBOUR)).isTrue();
        assertThat(needsFiles(STRANGER)).isFalse();
    }

    @Test
    void anOrderIsListedFromTheNodesUntilItIsReleased() {
        Gathered shelved = shelveAnOrderOf(ADA);
        assertThat(needsFiles(ADA)).isFalse();
        assertThat(list(ADA).getOrders().getOrdersList()).hasSize(1);

        release(shelved);
        assertThat(needsFiles(ADA)).isTrue();
    }

    @Test
    void aRowFromBeforeVersion6CoversAllItsCustomersForGood() {
        bench.clusterVersion = 5;
        archiveAnOrderOf(ADA);
        assertThat(needsFiles(NEIGHBOUR)).isTrue();
        assertThat(needsFiles(STRANGER)).isFalse();

        bench.clusterVersion = 6;
        archiveAnOrderOf(NEIGHBOUR);
        assertThat(needsFiles(ADA)).isTrue();
    }

    @Test
    void aLeaderThatHasNotHeardOfTheRaiseStillAddsItsCustomers() {
        archiveAnOrderOf(ADA);
        bench.clusterVersion = 5;
        archiveAnOrderOf(NEIGHBOUR);

        assertThat(needsFiles(NEIGHBOUR)).isTrue();
    }

    /** Release 0.4.0 shelved batches and noted nothing. */
    @Test
    void aShardThatArchivedBeforeItKeptNotesRulesOutNobody() {
        shelve(0);
        assertThat(needsFiles(STRANGER)).isTrue();

        archiveAnOrderOf(ADA);
        assertThat(needsFiles(STRANGER)).isTrue();
    }

    private boolean needsFiles(String customer) {
        return list(customer).getLookup().getSlicesCount() > 0;
    }

    private Reply list(String customer) {
        return bench.ask(Request.newBuilder()
                .setList(ListOrders.newBuilder().setCustomer(customer).setLimit(20)));
    }

    private void archiveAnOrderOf(String customer) {
        release(shelveAnOrderOf(customer));
        assertThat(list(customer).getOrders().getOrdersList()).isEmpty();
    }

    private Gathered shelveAnOrderOf(String customer) {
        bench.place(customer, "key", "tok");
        bench.payment.answer("declined");
        Gathered gathered = ask(ArchiveRequest.newBuilder()
                        .setGather(Gather.newBuilder().setFrom(OrderRef.prefixOf(customer))))
                .getGathered();
        shelve(gathered.getEdition());
        return gathered;
    }

    private void shelve(long edition) {
        ask(ArchiveRequest.newBuilder()
                .setShelve(Shelve.newBuilder()
                        .setEdition(edition)
                        .addSlices(Slice.newBuilder().setTo(Bytes.of(-1)))
                        .setNewestStamp(Long.MAX_VALUE)));
    }

    private void release(Gathered shelved) {
        ask(ArchiveRequest.newBuilder()
                .setRelease(Copies.newBuilder()
                        .addAllCopies(shelved.getCopiesList())
                        .setEdition(shelved.getEdition() + 1)));
    }

    private ArchiveResult ask(ArchiveRequest.Builder request) {
        return bench.ask(Request.newBuilder().setChore(request)).getChore();
    }
}
