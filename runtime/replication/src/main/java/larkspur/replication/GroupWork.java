package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;
import larkspur.platform.RequestCounts;

/**
 * The work that a group makes for its leader in a second: what it logs, and what it serves. Requests, refusals and rows count as so many
 * bytes of log, of which ten take a leader about a microsecond. Without them, a leader that a crowd overloads would look like a slow machine.
 * See journal/busy-is-not-sick.md.
 */
final class GroupWork {
    private static final int REQUEST = 150;
    private static final int REFUSAL = 50;
    private static final int ROW = 20;
    private static final int FETCH_FROM_DISK = 500;

    /** A node that sheds does so in spells. */
    private static final Duration REFUSALS_REMEMBERED = Duration.ofSeconds(5);

    private final Loop loop;
    private final LogRate logged;
    private final RequestCounts requests = new RequestCounts();
    private final Rate served;
    private final Rate fetched;
    private long rows;
    private long fetches;
    private long refusalsThen;
    private long refusingUntil;

    GroupWork(Loop loop, LogRate logged) {
        this.loop = loop;
        this.logged = logged;
        this.served = new Rate(loop, LogRate.MEMORY, 0);
        this.fetched = new Rate(loop, LogRate.MEMORY, 0);
        this.refusingUntil = loop.nanoTime();
    }

    RequestCounts requests() {
        return requests;
    }

    void countRow() {
        rows++;
    }

    void countFetch() {
        fetches++;
    }

    /** Takes in what has been counted on this node. */
    void update() {
        long answers = requests.lowerHalf() + requests.upperHalf() - requests.refused();
        served.update(REQUEST * answers + REFUSAL * requests.refused() + ROW * rows);
        fetched.update(FETCH_FROM_DISK * fetches);
        if (requests.refused() > refusalsThen) {
            refusalsThen = requests.refused();
            refusingUntil = loop.nanoTime() + REFUSALS_REMEMBERED.toNanos();
        }
    }

    /** Takes the {@link #servingForHeir} of another node that leads the group. */
    void hear(long perSecond) {
        served.set(perSecond);
        fetched.set(0);
    }

    boolean isRefusing() {
        return loop.nanoTime() - refusingUntil < 0;
    }

    /** The part that the log does not show. */
    long serving() {
        return served.perSecond() + fetched.perSecond();
    }

    /** The same for a new leader, whose cache lacks what has been read here. So it is taken to fetch twice as often. */
    long servingForHeir() {
        return serving() + fetched.perSecond();
    }

    long perSecond() {
        return logged.bytesPerSecond() + serving();
    }

    /** What a follower would have on top if it led. */
    double addedForHeir() {
        return (1 - NodeLoads.FOLLOWERS_PART) * logged.bytesPerSecond() + servingForHeir();
    }
}
