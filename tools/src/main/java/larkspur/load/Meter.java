package larkspur.load;

import java.util.HashMap;
import java.util.Map;
import larkspur.load.Tally.Kind;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SlowRequest;

/**
 * Tallies what happens under the second in which it was due, until somebody takes the tallies away. Any thread may use it.
 * Each loop has its own, so that none waits for another.
 */
final class Meter {
    private final long startMicros;
    private Map<Integer, Tally> seconds = new HashMap<>();

    Meter(long startMicros) {
        this.startMicros = startMicros;
    }

    synchronized void offered(long dueMicros, long sentMicros) {
        Tally tally = at(dueMicros);
        tally.count(Tally.OFFERED);
        tally.took(Kind.SEND_LAG, sentMicros - dueMicros);
    }

    synchronized void count(long dueMicros, String name) {
        at(dueMicros).count(name);
    }

    /** A request that failed counts too, for as long as its shopper waited: leaving it out would flatter a bad run. */
    synchronized void ended(Exchange lastTry) {
        Tally tally = at(lastTry.getDueMicros());
        Kind kind = switch (lastTry.getRead().getChangeCase()) {
            case CANCEL -> Kind.CANCEL;
            case PASS, WAKE, CARD -> Kind.PASS;
            case REFUND -> Kind.REFUND;
            case SHIPMENT -> Kind.SHIPMENT;
            case CHANGE_NOT_SET ->
                switch (lastTry.getRequestCase()) {
                    case PLACE -> Kind.ACCEPT;
                    case READ -> Kind.READ;
                    case ERASE -> Kind.ERASE;
                    case LIST, REQUEST_NOT_SET -> Kind.LIST;
                };
        };
        long took = lastTry.getAnsweredMicros() - lastTry.getDueMicros();
        tally.took(kind, took);
        if (took > tally.slowest().getTookMicros()) {
            tally.slow(SlowRequest.newBuilder()
                    .setKind(kind.word())
                    .setCustomer(lastTry.getCustomer())
                    .setDueMicros(lastTry.getDueMicros() - startMicros)
                    .setTookMicros(took)
                    .setTries(lastTry.getResend() + 1)
                    .setNode(lastTry.getNode())
                    .setHttpStatus(lastTry.getHttpStatus())
                    .build());
        }
        Outcome outcome = Outcome.of(lastTry);
        if (kind != Kind.ACCEPT && outcome != Outcome.SUCCEEDED) {
            tally.count(Tally.READS_FAILED);
        }
        if (lastTry.getResend() > 0) {
            tally.count(Tally.RETRIED);
        }
        if (lastTry.getResend() > 1 || outcome == Outcome.UNDECIDED || outcome == Outcome.ERROR) {
            tally.count(Tally.FAILED_AFTER_ONE_RETRY);
        }
    }

    /** The one thing that is tallied under the second in which it happened. */
    synchronized void settled(long finalMicros, String status) {
        Tally tally = at(finalMicros);
        tally.count(Tally.SETTLED);
        tally.count(Tally.STATUS + status);
        tally.finalAt(finalMicros - startMicros);
    }

    synchronized void overhead(long dueMicros, long tookMicros) {
        at(dueMicros).took(Kind.SETTLE_OVERHEAD, tookMicros);
    }

    synchronized Map<Integer, Tally> take() {
        Map<Integer, Tally> taken = seconds;
        seconds = new HashMap<>();
        return taken;
    }

    private Tally at(long micros) {
        return seconds.computeIfAbsent((int) Math.max(0, (micros - startMicros) / 1_000_000), _ -> new Tally());
    }
}
