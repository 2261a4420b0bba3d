package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.intake.v1.AuditStep;
import larkspur.intake.v1.AuditVerdict;
import larkspur.intake.v1.AuditWanted;
import larkspur.intake.v1.Borrow;
import larkspur.intake.v1.LimitReset;
import larkspur.intake.v1.Loan;
import larkspur.intake.v1.LoanRepair;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When one shard may use its allowance. The cluster begins with a limit of 1,000. */
class LimitAuditTest {
    private final RulesBench bench = new RulesBench(1, 1000);
    private int keys;

    @BeforeEach
    void takeAnOrder() {
        assertOpen();
    }

    @Test
    void aLowerLimitDecidesNoNewOrderUntilAnAuditPassesAndStillAnswersARepeat() {
        bench.intakeRules.setBacklogLimit(999, 1);

        assertAwaitsAudit();
        assertThat(bench.place("ada", "key1", "tok").getRepeated()).isTrue();
        pass(wanted());
        assertOpen();
    }

    @Test
    void ordersAreRefusedOnceAnAuditFindsTheBacklogAtTheLimit() {
        bench.intakeRules.setBacklogLimit(500, 1);

        send(AuditStep.newBuilder()
                .setVerdict(AuditVerdict.newBuilder().setWanted(wanted()).setBacklogFull(true)));

        assertThat(place().getRefusal()).isEqualTo(Refusal.BACKLOG_FULL);
    }

    @Test
    void aRaiseNeedsNoAuditAndNeitherDoesTakingBackALowerLimit() {
        bench.intakeRules.setBacklogLimit(2000, 1);
        assertOpen();
        bench.intakeRules.setBacklogLimit(500, 2);
        assertAwaitsAudit();
        bench.intakeRules.setBacklogLimit(2000, 3);
        assertOpen();
    }

    @Test
    void aChangeThatTheShardMissedMayHaveBeenARaise() {
        bench.intakeRules.setBacklogLimit(1000, 2);

        assertAwaitsAudit();
    }

    @Test
    void theVerdictOnAnEarlierLimitIsIgnored() {
        bench.intakeRules.setBacklogLimit(900, 1);
        AuditWanted earlier = wanted();
        bench.intakeRules.setBacklogLimit(800, 2);

        pass(earlier);

        assertAwaitsAudit();
    }

    @Test
    void aNewLeaderThatHasMissedTheChangeKeepsToItUntilTheDirectoryDeniesIt() {
        bench.intakeRules.setBacklogLimit(2, 1);
        pass(wanted());
        bench.intakeRules.setBacklogLimit(1000, 0);

        assertOpen();
        assertThat(place().getRefusal()).isEqualTo(Refusal.BACKLOG_FULL);

        send(AuditStep.newBuilder()
                .setReset(LimitReset.newBuilder().setReplacedRevision(1).setLimit(1000)));
        pass(wanted());
        assertOpen();
    }

    @Test
    void aRecoveredShardNeitherLendsNorTakesOrdersUntilItsLoansAreRepairedAndAudited() {
        bench.timeline = 1;
        assertAwaitsAudit();
        assertThat(lendTo(1, 0)).isZero();
        pass(wanted());
        assertAwaitsAudit();

        send(AuditStep.newBuilder()
                .setRepair(LoanRepair.newBuilder().putLent(1, 998).setShards(2).setEndsDoubtIn(1)));
        assertAwaitsAudit();
        pass(wanted());

        assertOpen();
        assertThat(place().getRefusal()).isEqualTo(Refusal.BACKLOG_FULL);
    }

    @Test
    void aLenderThatHearsOfAForgottenLoanWaitsForAnAudit() {
        assertThat(lendTo(1, 300)).isEqualTo(300);

        assertAwaitsAudit();
    }

    @Test
    void onlyARecoveredShardTakesBackWhatItLentToAShardThatTheAuditorDidNotCount() {
        bench.ask(
                Request.newBuilder().setTakeLoan(Loan.newBuilder().setLender(7).setTotal(50)));
        long lent = lendTo(7, 0);
        assertThat(lent).isPositive();
        AuditStep.Builder read = AuditStep.newBuilder().setReadLoans(true);

        send(AuditStep.newBuilder().setRepair(LoanRepair.newBuilder().setShards(7)));
        assertThat(send(read).getAudit().getBorrowedMap()).isEmpty();
        assertThat(send(read).getAudit().getLentMap()).containsEntry(7, lent);

        bench.timeline = 1;
        send(AuditStep.newBuilder()
                .setRepair(LoanRepair.newBuilder().setShards(7).setEndsDoubtIn(1)));
        assertThat(send(read).getAudit().getLentMap()).isEmpty();
    }

    private long lendTo(int borrower, long borrowed) {
        return bench.ask(Request.newBuilder()
                        .setBorrow(Borrow.newBuilder().setBorrower(borrower).setBorrowed(borrowed)))
                .getLoan()
                .getTotal();
    }

    private AuditWanted wanted() {
        return AuditWanted.newBuilder()
                .setLimit(send(AuditStep.newBuilder()).getAudit().getLimit())
                .setTimeline(bench.timeline)
                .build();
    }

    private void pass(AuditWanted wanted) {
        send(AuditStep.newBuilder()
                .setVerdict(AuditVerdict.newBuilder().setWanted(wanted).setPassed(true)));
    }

    private Reply send(AuditStep.Builder step) {
        return bench.ask(Request.newBuilder().setReadBacklog(true).setAudit(step));
    }

    private Reply place() {
        return bench.ask(RulesBench.placing("ada", "key" + ++keys, "tok"));
    }

    private void assertOpen() {
        assertThat(place().hasOrder()).isTrue();
    }

    private void assertAwaitsAudit() {
        Reply reply = place();
        assertThat(reply.getRefusal()).isEqualTo(Refusal.NOT_RECONCILED);
        assertThat(reply.getAwaitsAudit()).isTrue();
    }
}
