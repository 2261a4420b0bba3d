package larkspur.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import larkspur.events.v1.ProviderRequest;
import larkspur.payment.Payment;
import larkspur.rules.v1.Verdict;
import larkspur.shipping.Shipping;
import larkspur.step.StepRules;
import larkspur.stock.Stock;
import org.junit.jupiter.api.Test;

class ProviderTextTest {
    /** What a rule throws is logged, and kept in the order's dead letter. */
    @Test
    void anUnknownResultIsNotQuoted() {
        Verdict verdict =
                Verdict.newBuilder().setResult("no such card: tok_123").build();
        for (StepRules rules : List.of(new Payment(), new Stock(), new Shipping())) {
            String operation = rules.operations().forward();
            assertThatThrownBy(() -> rules.outcome(operation, ProviderRequest.getDefaultInstance(), verdict, 0))
                    .hasMessageContaining(operation)
                    .hasMessageNotContaining("tok_123");
        }
    }
}
