package larkspur.verify.evidence;

import java.util.List;
import larkspur.load.v1.Exchange;

/** Every try that one customer sent under one idempotency key. */
public record Intent(String key, List<Exchange> tries) {
    public List<Exchange> tries(Outcome outcome) {
        return tries.stream().filter(each -> Outcome.of(each) == outcome).toList();
    }

    public long firstSentMicros() {
        return tries.stream().mapToLong(Exchange::getSentMicros).min().orElseThrow();
    }
}
