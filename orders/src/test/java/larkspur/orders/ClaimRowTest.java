package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.v1.Basket;
import larkspur.intake.storefront.Claims;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.ClaimRow;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reseller orders once a second, and each order's claim ends a second later. */
class ClaimRowTest {
    private static final int ORDERS = 1500;

    private final RulesBench bench = new RulesBench(1, 10_000);
    private final long beganMillis = bench.wallMillis;

    @BeforeEach
    void order() {
        for (int order = 0; order < ORDERS; order++) {
            assertThat(claim("k" + order).hasOrder()).isTrue();
            bench.wallMillis += 1000;
        }
    }

    @Test
    void usesThatHaveEndedDoNotPileUp() {
        List<ClaimRow> rows = new ArrayList<>();
        Tables.CLAIMS.scan(bench.intake, ByteString.EMPTY, ByteString.EMPTY, (_, row) -> rows.add(row));

        assertThat(rows).extracting(ClaimRow::getUsesCount).containsExactly(Claims.HIGHEST_LIMIT);
    }

    @Test
    void theLimitHoldsIfTheClockTurnsOutToHaveBeenAhead() {
        bench.wallMillis = beganMillis;
        assertThat(claim("early").getRefusal()).isEqualTo(Refusal.LIMIT_REACHED);

        bench.wallMillis = beganMillis + (ORDERS - Claims.HIGHEST_LIMIT) * 1000L;
        assertThat(claim("still early").getRefusal()).isEqualTo(Refusal.LIMIT_REACHED);

        bench.wallMillis += 1000;
        assertThat(claim("in time").hasOrder()).isTrue();
    }

    private Reply claim(String key) {
        Basket.Builder claims = Basket.newBuilder();
        claims.getClaimsBuilder()
                .addClaimsBuilder()
                .setName("rate")
                .setQuantity(1)
                .setLimit(Claims.HIGHEST_LIMIT)
                .setUntil(bench.wallMillis + 1000);
        Request.Builder request = RulesBench.placing("reseller", key, "tok");
        request.getPlaceBuilder()
                .setBasket(request.getPlace().getBasket().concat(claims.build().toByteString()));
        return bench.ask(request);
    }
}
