package larkspur.api;

import static larkspur.api.Rig.ORDER;
import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.PLACING;
import static larkspur.api.Rig.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The input of an order's optional parts, and of refunds and shipments that name lines. */
class LinesAndClaimsTest {
    private static final String CLAIM = "{'name':'%s','quantity':1,'limit':2,'until':'%s'}";

    private final Rig rig = new Rig();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'claims':[{'name':'a','quantity':1,'limit':2}]                        | claims[0].until    | missing
            'claims':[{'name':'a','quantity':1,'limit':2,'until':'tomorrow'}]     | claims[0].until    | must be a time
            'claims':[{'name':'a','quantity':0,'limit':2,'until':'2030-01-01'}]   | claims[0].quantity | from 1
            'claims':[{'name':'a','quantity':1,'limit':1001,'until':'2030-01-01'}] | claims[0].limit   | to 1000
            'claims':[{'name':'a','quantity':1,'limit':2,'until':'2030-01-01'},{'name':'a '}] | claims[1].name | earlier claim
            'payment':{'tries':2}                                                 | payment.interactive | missing
            'payment':{'interactive':false,'tries':2}                             | payment.interactive | must be true
            'payment':{'interactive':true,'tries':11}                             | payment.tries      | to 10
            'payment':{'interactive':true,'timeout':'0s'}                         | payment.timeout    | 1s
            'payment':{'interactive':true,'return_url':'/done'}                   | payment.return_url | whole URL
            """)
    void aBadPartOfAnOrderIsNamed(String part, String field, String cause) {
        assertInvalid(rig.post(ORDERS, PLACING, orderWith(part)), field, cause);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            refunds   | {'lines':[{'line':0,'quantity':1}]}                                     | amount            | is missing
            refunds   | {'amount':null,'reason':'return'}                                       | amount            | whole number
            refunds   | {'amount':1,'lines':[{'line':0,'quantity':1},{'line':0,'quantity':1}]}  | lines[1].line     | twice
            refunds   | {'amount':1,'lines':[{'line':-1,'quantity':1}]}                         | lines[0].line     | from 0
            shipments | {'carrier':'a','tracking_number':'b','lines':[{'line':0}]}              | lines[0].quantity | missing
            """)
    void aBadLineIsNamed(String route, String body, String field, String cause) {
        assertInvalid(rig.post(ORDERS + "/o1/" + route, PLACING, body.replace('\'', '"')), field, cause);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'quantities':null}                | quantities            | array
            {'quantities':[]}                  | quantities            | empty
            {'quantities':[1,-1]}              | quantities[1]         | from 0
            {'quantities':[1.5]}               | quantities[0]         | whole number
            {'quantities':['1']}               | quantities[0]         | whole number
            {'quantity':[1]}                   | quantity              | field
            {'adjustments':null}               | adjustments           | array
            {'adjustments':[{'kind':'tax'}]}   | adjustments[0].amount | missing
            {'ship_to':null}                   | ship_to               | object
            {'ship_to':{'city':'Leeds'}}       | ship_to.name          | missing
            """)
    void aBadAmendmentIsNamed(String body, String field, String cause) {
        assertInvalid(rig.post(ORDERS + "/o1/waits/grace/pass", PLACING, body.replace('\'', '"')), field, cause);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void claimsThatMeanTheSameGiveTheSameBasket() {
        String first = CLAIM.formatted("a", "2030-01-01") + "," + CLAIM.formatted("b", "2030-01-01T00:00:00Z");
        String second = CLAIM.formatted("b", "2030-01-01T01:00:00+01:00") + "," + CLAIM.formatted(" a", "2030-01-01");

        assertThat(basketAt(6, "'claims':[" + first + "]")).isEqualTo(basketAt(6, "'claims':[" + second + "]"));
    }

    @Test
    void anEarlierClusterVersionRefusesAClaimThatItsLeadersWouldIgnore() {
        assertThat(basketAt(5, "'claims':[]")).isEqualTo(basketAt(5, "'claims':null"));
        assertThatThrownBy(() -> basketAt(5, "'claims':[" + CLAIM.formatted("a", "2030-01-01") + "]"))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("cluster version 6");
    }

    @Test
    void aRetryOfARefundWaitsUntilEveryLeaderChecksItsDebt() {
        String path = ORDERS + "/o1/refunds";
        String retry = "{\"amount\":1,\"retry_of\":[\"ref_1\"]}";
        rig.cluster.shards = (_, _) -> Cluster.Undecided.UNAVAILABLE;
        rig.cluster.version = 6;

        assertThat(rig.post(path, PLACING, retry).status()).isEqualTo(409);
        assertThat(rig.cluster.asked).isEmpty();
        rig.post(path, PLACING, "{\"amount\":1,\"retry_of\":[]}");
        assertThat(rig.cluster.asked).hasSize(1);

        rig.cluster.version = 7;
        rig.post(path, PLACING, retry);
        assertThat(rig.cluster.asked).hasSize(2);
    }

    @Test
    void aPaymentsDefaultsMayBeSpelledOut() {
        assertThat(basketAt(6, "'payment':{'interactive':true}"))
                .isEqualTo(basketAt(6, "'payment':{'interactive':true,'tries':1,'timeout':'30m'}"));
        assertThat(basketAt(5, "'payment':{'interactive':false}")).isEqualTo(basketAt(5, "'payment':null"));
        assertThatThrownBy(() -> basketAt(5, "'payment':{'interactive':true}"))
                .hasMessageContaining("cluster version 6");
    }

    private static ByteString basketAt(int version, String part) {
        return new OrderInput(new Features(() -> version))
                .read(new JsonInput(orderWith(part).getBytes(StandardCharsets.UTF_8)))
                .getBasket();
    }

    private static String orderWith(String part) {
        return "{" + part.replace('\'', '"') + "," + ORDER.substring(1);
    }
}
