package larkspur.engine.recovery;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.engine.fence.Region;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.HeardCall;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.RecoveryReply;
import larkspur.engine.v1.RecoveryRequest;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;
import larkspur.spi.Position;
import larkspur.spi.RecoveryRow;
import larkspur.spi.RecoveryRules.ListedCall;
import larkspur.spi.Transaction;
import larkspur.spi.v1.RecoveryFindings;
import larkspur.spi.v1.RecoveryReport.Phase;

/** The second step of recovery. It collects the subjects to decide, a page at a time, and keeps none of them in memory. */
final class Listing {
    private static final Duration WHILE_DROPPING = Duration.ofMillis(20);

    private final Run run;

    Listing(Run run) {
        this.run = run;
    }

    /** Takes the subjects of the calls that the providers have heard and the shard does not know. */
    void takeUnknownCalls(List<Fencing.Caller> callers, Runnable then) {
        run.changeRow(
                row -> row.getReportBuilder().getFindingsBuilder().clearCalls().clearOrders());
        // A list waits mostly for its provider, so all are read side by side.
        Set<Fencing.Caller> unfinished = new HashSet<>(callers);
        for (Fencing.Caller caller : callers) {
            list(caller, "", () -> {
                unfinished.remove(caller);
                if (unfinished.isEmpty()) {
                    takeReversals(callers, then);
                }
            });
        }
    }

    private void takeReversals(List<Fencing.Caller> callers, Runnable then) {
        run.write(
                run.rules::reversingProviders,
                providers -> Run.<Region, Boolean>inTurn(
                        callers.stream()
                                .map(Fencing.Caller::region)
                                .filter(region -> providers.contains(region.provider()))
                                .distinct()
                                .toList(),
                        (region, next) -> takeReversals(region, "", () -> next.accept(true)),
                        _ -> then.run()));
    }

    /** Only an adapter that says so has no such list. One that fails may be hiding a refund which has come back. */
    private void takeReversals(Region region, String cursor, Runnable then) {
        region.witness().reversals(cursor, run.whileLive(answer -> {
            run.waitFor("");
            switch (answer) {
                case Witness.Reversals page
                when page.reversals().isEmpty() || page.cursor().equals(cursor) -> then.run();
                case Witness.Reversals page ->
                    run.write(
                            tx -> {
                                page.reversals().stream()
                                        .filter(reversal -> tx.range().contains(Buckets.of(reversal.customer())))
                                        .forEach(reversal -> run.rules.take(tx, reversal));
                                return page.cursor();
                            },
                            next -> takeReversals(region, next, then));
                case Witness.Failed(String error) -> {
                    run.waitFor(region.name()
                            + " gives no list of returned refunds, and no 404 to say that it keeps none: " + error);
                    run.after(Run.RETRY, () -> takeReversals(region, cursor, then));
                }
            }
        }));
    }

    /**
     * Takes the subjects that the groups had work outstanding for, and then goes through those that wait for an operator.
     *
     * @param inStep whether a group is still part of this run
     */
    void takeOwnWork(Predicate<RecoveryReply> inStep, boolean doubtsParked, Runnable then) {
        Run.<StoreId, Boolean>inTurn(
                run.groups,
                (group, next) -> takeDropped(group, ByteString.EMPTY, inStep, next),
                _ -> takeUnfinished(
                        Optional.of(ByteString.EMPTY), () -> takeParked(ByteString.EMPTY, doubtsParked, then)));
    }

    private void takeUnfinished(Optional<ByteString> from, Runnable then) {
        from.ifPresentOrElse(
                key -> run.write(tx -> run.rules.takeUnfinished(tx, key), next -> takeUnfinished(next, then)), then);
    }

    private void list(Fencing.Caller caller, String cursor, Runnable then) {
        String region = caller.region().name();
        caller.region().witness().calls(caller.name(), knownUpTo(caller), cursor, run.whileLive(answer -> {
            switch (answer) {
                case Witness.Page page -> take(page, next -> list(caller, next, then), then);
                case Witness.Forgotten _
                when run.row().getAsked().getForgetLostOrders() -> {
                    run.changeRow(
                            row -> row.getReportBuilder().getFindingsBuilder().setForgotLostOrders(true));
                    takeErasures(caller, then);
                }
                case Witness.Forgotten _ ->
                    run.finish(
                            Phase.NEEDS_FORGET_LOST_ORDERS,
                            region
                                    + " has deleted calls that are later than this shard's data, so orders that the shard has"
                                    + " lost can't be found, and a repeat of their keys would be charged again");
                case Witness.Failed(String error) -> {
                    run.waitFor(region + " gives no list of calls: " + error);
                    run.after(Run.RETRY, () -> list(caller, cursor, then));
                }
            }
        }));
    }

    /** An operator may give up lost orders, but no option lets erased data return. An adapter of release 0.5.0 has no such list. */
    private void takeErasures(Fencing.Caller caller, Runnable then) {
        caller.region().witness().describe(run.whileLive(answer -> {
            switch (answer) {
                case Witness.Declaration declared
                when declared.abilities().contains(Witness.ERASURES) -> listErasures(caller, "", then);
                case Witness.Declaration _, Witness.Undeclared _ -> then.run();
                case Witness.Failed(String error) -> {
                    run.waitFor(caller.region().name() + " does not say whether it lists erasures: " + error);
                    run.after(Run.RETRY, () -> takeErasures(caller, then));
                }
            }
        }));
    }

    private void listErasures(Fencing.Caller caller, String cursor, Runnable then) {
        caller.region().witness().erasures(caller.name(), knownUpTo(caller), cursor, run.whileLive(answer -> {
            if (answer instanceof Witness.Page page) {
                take(page, next -> listErasures(caller, next, then), then);
            } else {
                run.waitFor(caller.region().name() + " gives no list of erasures"
                        + (answer instanceof Witness.Failed(String error) ? ": " + error : ""));
                run.after(Run.RETRY, () -> listErasures(caller, cursor, then));
            }
        }));
    }

    private void take(Witness.Page page, Consumer<String> nextPage, Runnable afterLastPage) {
        run.waitFor("");
        run.write(tx -> take(tx, page.calls()), _ -> {
            if (page.nextCursor().isEmpty()) {
                afterLastPage.run();
            } else {
                nextPage.accept(page.nextCursor());
            }
        });
    }

    /** A group that was resumed from a snapshot has passed the same positions twice, and nothing tells from which of its fence's on. */
    private Optional<Position> knownUpTo(Fencing.Caller caller) {
        return caller.upTo().map(last -> run.row().getResumed() ? new Position(last.fence(), 0, 0) : last);
    }

    private boolean take(Transaction tx, List<HeardCall> page) {
        // In another history the same caller may have owned more buckets.
        List<HeardCall> calls = page.stream()
                .filter(call -> call.customer().isEmpty() || tx.range().contains(Buckets.of(call.customer())))
                .toList();
        for (HeardCall call : calls) {
            run.rules.take(
                    tx,
                    new ListedCall(
                            call.order(),
                            call.customer(),
                            call.operation(),
                            call.amount(),
                            call.currency(),
                            call.clientKeyDigest(),
                            call.memo()));
        }
        RecoveryRow.change(tx, row -> {
            RecoveryFindings.Builder findings = row.getReportBuilder().getFindingsBuilder();
            findings.setCalls(findings.getCalls() + calls.size());
        });
        return true;
    }

    private void takeDropped(StoreId group, ByteString from, Predicate<RecoveryReply> inStep, Consumer<Boolean> then) {
        run.ask(group, RecoveryRequest.newBuilder().setDroppedFrom(from), reply -> {
            List<ByteString> subjects = reply.getDroppedList();
            if (!inStep.test(reply)) {
                run.startOver(group + " has changed its leader, or has closed");
            } else if (reply.getDropping()) {
                run.after(WHILE_DROPPING, () -> takeDropped(group, from, inStep, then));
            } else if (subjects.isEmpty()) {
                run.waitFor("");
                then.accept(true);
            } else {
                run.write(
                        tx -> {
                            subjects.forEach(subject -> run.rules.take(tx, subject));
                            return Bytes.next(subjects.getLast());
                        },
                        next -> takeDropped(group, next, inStep, then));
            }
        });
    }

    private void takeParked(ByteString from, boolean doubted, Runnable then) {
        run.write(
                tx -> run.rules.takeParked(tx, from, doubted),
                next -> next.ifPresentOrElse(key -> takeParked(key, doubted, then), () -> {
                    run.changeRow(row -> row.clearCollectingThrough());
                    run.whenCommitted(then);
                }));
    }
}
