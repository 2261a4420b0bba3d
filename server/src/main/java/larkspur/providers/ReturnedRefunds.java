package larkspur.providers;

import static larkspur.providers.AnswerReader.required;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import larkspur.engine.fence.Witness.Failed;
import larkspur.engine.fence.Witness.Reversals;
import larkspur.engine.fence.Witness.ReversalsAnswer;
import larkspur.events.JsonScanner;
import larkspur.events.v1.Refund;
import larkspur.intake.recovery.Withholding;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.ReturnedRefund;
import larkspur.platform.Loop;
import larkspur.platform.PeriodicJobs;
import larkspur.spi.RecoveryRules.Reversal;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one region's list of the refunds that banks have sent back, and tells their orders. Telling one twice does no harm, so nothing is
 * stored, and a node that takes this work over begins at the start of the list. For the loop's thread.
 */
public final class ReturnedRefunds {
    private static final Logger LOG = LoggerFactory.getLogger(ReturnedRefunds.class);
    static final String PATH = "/v1/returned-refunds";
    private static final Duration PERIOD = Duration.ofMinutes(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(10);
    private static final Duration PATIENCE = PERIOD.plus(AFTER_A_FAILURE);

    /** After this many rounds the list is reviewed from its start, since a shard or the adapter may have been restored. */
    private static final int ROUNDS_BETWEEN_REVIEWS = 60;

    /** A review goes on in the next round once it has told so many, so a round's work does not grow with the list. */
    private static final int REVIEWED_IN_A_ROUND = 100;

    /** Takes the news to the order's shard. */
    public interface Shards {
        /** The reply is empty if the shard gave none. */
        void tell(ReturnedRefund news, Consumer<Optional<Reply>> replied);
    }

    private final Loop loop;
    private final PeriodicJobs.Job job;
    private final HttpClient region;
    private final BooleanSupplier onDuty;
    private final Shards shards;

    /** Those that could not be told yet wait here for the next round, and hold up no other. */
    private final Set<ReturnedRefund> untold = new LinkedHashSet<>();

    private String cursor = "";
    private @Nullable String reviewCursor;
    private int roundsSinceReview;

    /** @param onDuty whether this is the node that reads the lists now */
    public ReturnedRefunds(Loop loop, PeriodicJobs jobs, HttpClient region, BooleanSupplier onDuty, Shards shards) {
        this.loop = loop;
        this.job = jobs.add("the reading of returned refunds", PATIENCE);
        this.region = region;
        this.onDuty = onDuty;
        this.shards = shards;
    }

    public void awaitRound() {
        job.succeeded();
        if (reviewCursor == null && ++roundsSinceReview == ROUNDS_BETWEEN_REVIEWS) {
            roundsSinceReview = 0;
            reviewCursor = "";
        }
        beginRoundIn(PERIOD);
    }

    private void beginRoundIn(Duration pause) {
        loop.schedule(pause, () -> {
            if (onDuty.getAsBoolean()) {
                tell(List.copyOf(untold).iterator(), this::readNews);
            } else {
                awaitRound();
            }
        });
    }

    private void tell(Iterator<ReturnedRefund> rest, Runnable then) {
        if (!rest.hasNext()) {
            then.run();
            return;
        }
        ReturnedRefund news = rest.next();
        shards.tell(news, reply -> {
            if (reply.filter(ReturnedRefunds::isLastWord).isPresent()) {
                untold.remove(news);
                // A long list takes longer than the job's patience.
                job.succeeded();
            } else {
                untold.add(news);
            }
            loop.schedule(Duration.ZERO, () -> tell(rest, then));
        });
    }

    private static boolean isLastWord(Reply reply) {
        return reply.hasRefusal()
                ? Withholding.findsNothing(reply)
                : reply.getRefund().getStatus() == Refund.Status.FAILED;
    }

    private void readNews() {
        read(cursor, page -> {
            if (isTheEnd(page, cursor)) {
                review(0);
            } else {
                cursor = page.cursor();
                tell(newsIn(page), this::readNews);
            }
        });
    }

    private void review(int told) {
        String from = reviewCursor;
        if (from == null || told >= REVIEWED_IN_A_ROUND) {
            awaitRound();
            return;
        }
        read(from, page -> {
            if (isTheEnd(page, from)) {
                // The list of an adapter that was restored may end before the other cursor.
                cursor = from;
                reviewCursor = null;
                awaitRound();
            } else {
                reviewCursor = page.cursor();
                tell(newsIn(page), () -> review(told + page.reversals().size()));
            }
        });
    }

    private static boolean isTheEnd(Reversals page, String from) {
        return page.reversals().isEmpty() || page.cursor().equals(from);
    }

    /** A failure ends the round. */
    private void read(String from, Consumer<Reversals> then) {
        String target = PATH + "?cursor=" + HttpWitness.encode(from);
        region.send(HttpRequest.get(target, HttpWitness.UNCACHED), TIMEOUT, result -> {
            switch (result instanceof HttpResponse response
                    ? pageOf(response)
                    : new Failed(PATH + " was not answered")) {
                case Reversals page -> then.accept(page);
                case Failed(String error) -> {
                    LOG.warn("Refunds that have come back may still read as refunded: {}", error);
                    job.failed(error);
                    beginRoundIn(AFTER_A_FAILURE);
                }
            }
        });
    }

    /** An adapter whose provider sends no refund back need not have the list. */
    static ReversalsAnswer pageOf(HttpResponse response) {
        return switch (response.status()) {
            case 200 ->
                new AnswerReader()
                        .<ReversalsAnswer>read(
                                response.body(), ReturnedRefunds::pageIn, error -> new Failed(PATH + ": " + error));
            case 404, 405 -> Reversals.NONE;
            default -> new Failed(HttpProvider.describe(PATH, response));
        };
    }

    private static Reversals pageIn(JsonScanner in) {
        List<List<Reversal>> lists = new ArrayList<>();
        Map<String, String> texts = AnswerReader.texts(
                in, Set.of("cursor"), HttpWitness.listNamed("refunds", in, () -> refundIn(in), lists));
        List<Reversal> refunds = HttpWitness.only(lists, "refunds");
        return refunds.isEmpty() ? Reversals.NONE : new Reversals(refunds, required(texts.get("cursor"), "cursor"));
    }

    private static Reversal refundIn(JsonScanner in) {
        Map<String, String> texts = AnswerReader.texts(in, Set.of("order", "customer", "refund"));
        return new Reversal(
                required(texts.get("order"), "order"),
                required(texts.get("customer"), "customer"),
                required(texts.get("refund"), "refund"));
    }

    private static Iterator<ReturnedRefund> newsIn(Reversals page) {
        return page.reversals().stream().map(ReturnedRefunds::newsOf).iterator();
    }

    private static ReturnedRefund newsOf(Reversal refund) {
        return ReturnedRefund.newBuilder()
                .setOrder(OrderName.newBuilder().setId(refund.reference()).setCustomer(refund.customer()))
                .setId(refund.effect())
                .build();
    }
}
