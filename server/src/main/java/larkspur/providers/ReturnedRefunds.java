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

    /** After this many rounds the list is read from its start again, since a shard or the adapter may have been restored. */
    private static final int ROUNDS_PER_CURSOR = 60;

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
    private int rounds;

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
        if (++rounds % ROUNDS_PER_CURSOR == 0) {
            cursor = "";
        }
        beginRoundIn(PERIOD);
    }

    private void beginRoundIn(Duration pause) {
        loop.schedule(pause, () -> {
            if (onDuty.getAsBoolean()) {
                tell(List.copyOf(untold).iterator());
            } else {
                awaitRound();
            }
        });
    }

    private void tell(Iterator<ReturnedRefund> rest) {
        if (!rest.hasNext()) {
            readPage();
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
            loop.schedule(Duration.ZERO, () -> tell(rest));
        });
    }

    private static boolean isLastWord(Reply reply) {
        return reply.hasRefusal()
                ? Withholding.findsNothing(reply)
                : reply.getRefund().getStatus() == Refund.Status.FAILED;
    }

    private void readPage() {
        String target = PATH + "?cursor=" + HttpWitness.encode(cursor);
        region.send(HttpRequest.get(target, HttpWitness.UNCACHED), TIMEOUT, result -> {
            ReversalsAnswer answer =
                    result instanceof HttpResponse response ? pageOf(response) : new Failed(PATH + " was not answered");
            if (answer instanceof Failed(String error)) {
                LOG.warn("Refunds that have come back may still read as refunded: {}", error);
                job.failed(error);
                beginRoundIn(AFTER_A_FAILURE);
                return;
            }
            Reversals page = (Reversals) answer;
            if (page.reversals().isEmpty() || page.cursor().equals(cursor)) {
                awaitRound();
            } else {
                cursor = page.cursor();
                tell(page.reversals().stream().map(ReturnedRefunds::newsOf).iterator());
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

    private static ReturnedRefund newsOf(Reversal refund) {
        return ReturnedRefund.newBuilder()
                .setOrder(OrderName.newBuilder().setId(refund.reference()).setCustomer(refund.customer()))
                .setId(refund.effect())
                .build();
    }
}
