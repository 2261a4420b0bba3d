package larkspur.engine.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import larkspur.engine.fence.Witness.Installation;
import larkspur.engine.v1.StoredFence;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import org.junit.jupiter.api.Test;

class FenceRowTest {
    private static final Fence FIRST = new Fence(0, 1, 77);
    private static final Fence SECOND = new Fence(0, 2, -5);
    private static final Fence THIRD = new Fence(0, 3, 9);
    private static final Position UNDER_FIRST = new Position(FIRST, 4, 100);
    private static final Position UNDER_SECOND = new Position(SECOND, 1028, 105);

    @Test
    void aNewFenceReplacesTheInstalledOneUpToTheLastWrite() {
        StoredFence row = FenceRow.redrawn(rowWith(FenceRow.installed("r")), SECOND, UNDER_FIRST);
        assertThat(FenceRow.installation("c", SECOND, row.getClaims(0)))
                .isEqualTo(new Installation("c", SECOND, List.of(FIRST), false, Optional.of(UNDER_FIRST)));
    }

    @Test
    void aFurtherColdStartKeepsTheLimitAndAddsTheFenceThatIsInDoubt() {
        StoredFence once = FenceRow.redrawn(rowWith(FenceRow.installed("r")), SECOND, UNDER_FIRST);
        StoredFence twice = FenceRow.redrawn(once, THIRD, UNDER_SECOND);
        assertThat(FenceRow.installation("c", THIRD, twice.getClaims(0)))
                .isEqualTo(new Installation("c", THIRD, List.of(FIRST, SECOND), false, Optional.of(UNDER_FIRST)));
    }

    @Test
    void aGroupThatHasNeverSeenAFenceInstalledAdmitsNoCallAtTheProvider() {
        StoredFence row = FenceRow.redrawn(rowWith(FenceRow.firstClaim("r")), SECOND, UNDER_FIRST);
        assertThat(FenceRow.installation("c", SECOND, row.getClaims(0)))
                .isEqualTo(new Installation("c", SECOND, List.of(FIRST), true, Optional.empty()));
        assertThat(FenceRow.showsLoss(Optional.empty(), SECOND, row.getClaims(0)))
                .isFalse();
    }

    @Test
    void aMissingOrOlderFenceShowsThatTheProviderHasLostDataAndARivalOneDoesNot() {
        StoredFence.Claim claim = FenceRow.installed("r");
        assertThat(FenceRow.showsLoss(Optional.empty(), SECOND, claim)).isTrue();
        assertThat(FenceRow.showsLoss(Optional.of(FIRST), SECOND, claim)).isTrue();
        assertThat(FenceRow.showsLoss(Optional.of(new Fence(0, 2, 6)), SECOND, claim))
                .isFalse();
        assertThat(FenceRow.showsLoss(Optional.of(new Fence(1, 1, 6)), SECOND, claim))
                .isFalse();
    }

    @Test
    void positionsAreSpeltInAFixedWidthAndReadBack() {
        assertThat(UNDER_SECOND.text()).isEqualTo("00000000-00000002-fffffffffffffffb-00000404-0000000000000069");
        assertThat(Position.parse(UNDER_SECOND.text())).isEqualTo(UNDER_SECOND);
        assertThat(List.of(UNDER_FIRST, new Position(FIRST, 16, 1), UNDER_SECOND, Position.HIGHEST))
                .isSorted();
    }

    private static StoredFence rowWith(StoredFence.Claim claim) {
        return StoredFence.newBuilder().setFence(FIRST.text()).addClaims(claim).build();
    }
}
