package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import org.junit.jupiter.api.Test;

/** The parts of {@code chaos} that need no processes. */
class ChaosTest {
    private static final List<Fault> ALL =
            Stream.of(Fault.values()).filter(fault -> fault.suits(Racks.NONE)).toList();

    @Test
    void aSeedGivesOneScheduleWithEveryFault() {
        List<ScheduledFault> schedule = Schedule.draw(7, 3, Racks.NONE, ALL, 2);

        assertThat(schedule)
                .isEqualTo(Schedule.draw(7, 3, Racks.NONE, ALL, 2))
                .isNotEqualTo(Schedule.draw(8, 3, Racks.NONE, ALL, 2));
        assertThat(schedule).extracting(ScheduledFault::fault).containsAll(ALL);
        assertThat(schedule).extracting(ScheduledFault::describe).noneMatch(text -> text.matches(".*\\b[ABCT]\\b.*"));
    }

    @Test
    void threeNodesAlwaysRemainAndNoOtherDiskIsLostWhileDamagedRowsMayLieUnread() {
        for (int seed = 0; seed < 200; seed++) {
            Integer damaged = null;
            for (ScheduledFault blow : Schedule.draw(seed, 4, Racks.NONE, ALL, 3)) {
                Integer node = blow.nodes().getFirst();
                assertThat(blow.nodes())
                        .hasSizeGreaterThanOrEqualTo(blow.fault().removesNode() ? 4 : 3);
                if (blow.fault().losesDisk()) {
                    assertThat(damaged).as("seed %d", seed).isIn(null, node);
                }
                if (blow.fault() == Fault.CORRUPT_ROWS) {
                    damaged = node;
                } else if (node.equals(damaged)
                        && (blow.fault() == Fault.WIPE || blow.fault().removesNode())) {
                    damaged = null;
                }
            }
        }
    }

    @Test
    void aStallRunsFromTheFirstUnansweredOrderToTheNextAcceptedOne() {
        var stalls = new Stalls(1);
        stalls.add(place(0, 10, 202));
        // Nobody orders for a while, which is no stall.
        stalls.add(place(5000, 5001, 503));
        stalls.add(place(5500, 9000, 0));
        stalls.add(place(6400, 6500, 202));

        assertThat(stalls.all())
                .extracting(Stalls.Stall::length)
                .containsExactly(Duration.ofMillis(10), Duration.ofMillis(1500));
    }

    @Test
    void anOrderInFlightAsAFaultStrikesIsChargedToThatFault() {
        var stalls = new Stalls(1);
        stalls.add(place(1000, 1010, 202));
        stalls.add(place(4990, 5001, 0));
        stalls.add(place(15_900, 15_990, 202));
        Instant struck = Instant.ofEpochSecond(5);

        assertThat(Stalls.noticedIn(stalls.all(), Instant.EPOCH, struck))
                .extracting(Stalls.Stall::length)
                .containsExactly(Duration.ofMillis(10));
        assertThat(Stalls.noticedIn(stalls.all(), struck, struck.plusSeconds(20)))
                .extracting(Stalls.Stall::length)
                .containsExactly(Duration.ofSeconds(11));
    }

    private static Exchange place(long sentMillis, long answeredMillis, int status) {
        return Exchange.newBuilder()
                .setCustomer("alice")
                .setPlace(Place.getDefaultInstance())
                .setSentMicros(sentMillis * 1000)
                .setAnsweredMicros(answeredMillis * 1000)
                .setHttpStatus(status)
                .build();
    }
}
