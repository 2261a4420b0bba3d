package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import larkspur.api.v1.NodeReport.RegionProof;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.CallerFence;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import org.junit.jupiter.api.Test;

/** A copy of an adapter's database has the adapter's id, so only its fences and positions show that it is old. */
class AddressCheckTest {
    private static final String CALLER = "shop/s0/orders/payment-r0";
    private static final Fence FENCE = new Fence(0, 2, 7);

    @Test
    void aCopyThatLacksCallsIsRefused() {
        assertThat(judge(FENCE, 99)).isInstanceOf(AddressCheck.Unproven.class);
    }

    @Test
    void aCopyFromBeforeTheLastFenceIsRefused() {
        assertThat(judge(new Fence(0, 1, 7), 100)).isInstanceOf(AddressCheck.OtherAdapters.class);
    }

    @Test
    void theSameAdapterPassesThoughItHasHeardMoreMeanwhile() {
        assertThat(List.of(judge(FENCE, 100), judge(FENCE, 101))).containsOnly(new AddressCheck.SameAdapters());
    }

    @Test
    void aCopyThatLacksOnlyAnotherShardsCallsIsRefused() {
        CallerFence busy =
                new CallerFence("shop/s1/orders/payment-r0", FENCE, Optional.of(new Position(FENCE, 1, 42)), 0);
        CallerFence behind = new CallerFence(busy.caller(), FENCE, Optional.of(new Position(FENCE, 1, 40)), 0);
        CallerFence idle = held(FENCE, 100);

        assertThat(judge(List.of(idle, busy), List.of(idle, behind))).isInstanceOf(AddressCheck.Unproven.class);
        assertThat(judge(List.of(idle, busy), List.of(idle))).isInstanceOf(AddressCheck.Unproven.class);
        assertThat(judge(List.of(idle, behind), List.of(busy, idle))).isEqualTo(new AddressCheck.SameAdapters());
    }

    /** The present address has heard calls up to index 100. */
    private static AddressCheck.Finding judge(Fence fence, long heardUpTo) {
        return judge(List.of(held(FENCE, 100)), List.of(held(fence, heardUpTo)));
    }

    private static AddressCheck.Finding judge(List<CallerFence> present, List<CallerFence> next) {
        RegionProof proof = RegionProof.newBuilder()
                .setRegion("payment-r0")
                .setCaller(CALLER)
                .setFence(FENCE.text())
                .setAdapter("first")
                .build();
        return AddressCheck.judge(
                URI.create("https://new.invalid"), proof, present, new Witness.Fences(next, List.of(), "first", 0));
    }

    private static CallerFence held(Fence fence, long heardUpTo) {
        return new CallerFence(CALLER, fence, Optional.of(new Position(fence, 1, heardUpTo)), 0);
    }
}
