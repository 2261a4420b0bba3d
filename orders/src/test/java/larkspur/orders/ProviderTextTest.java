package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import larkspur.events.Operation;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;

class ProviderTextTest {
    /** What a rule throws is logged, and kept in the order's dead letter. */
    @Test
    void anUnknownResultIsNotQuoted() {
        Verdict verdict =
                Verdict.newBuilder().setResult("no such card: tok_123").build();
        for (Operation operation : Operation.values()) {
            assertThatThrownBy(() -> operation.resultIn(verdict))
                    .hasMessageContaining(operation.word())
                    .hasMessageNotContaining("tok_123");
        }
    }
}
