package larkspur.api;

import java.time.Duration;
import larkspur.platform.Loop;

/**
 * Asks every shard or every node, a few at a time, so that a large cluster's answers and new connections don't all meet one
 * loop at once. An answer that is late gives up its place, or the nodes that are down would hold up the rest.
 */
public final class Round {
    static final int AT_ONCE = 64;
    static final Duration LATE = Duration.ofMillis(100);

    /** Asks one of them, and runs {@code ended} once, perhaps before returning. */
    public interface Question {
        void ask(int number, Runnable ended);
    }

    private final Loop loop;
    private final int count;
    private final Question question;
    private final Runnable allAsked;
    private final Runnable allEnded;
    private int asked;
    private int ended;
    private int places = AT_ONCE;
    private boolean asking;

    private Round(Loop loop, int count, Question question, Runnable allAsked, Runnable allEnded) {
        this.loop = loop;
        this.count = count;
        this.question = question;
        this.allAsked = allAsked;
        this.allEnded = allEnded;
    }

    /** Asks the numbers from 0 to below {@code count}, which is at least 1. {@code allAsked} runs before {@code allEnded}. */
    public static void run(Loop loop, int count, Question question, Runnable allAsked, Runnable allEnded) {
        new Round(loop, count, question, allAsked, allEnded).askMore();
    }

    private void askMore() {
        if (asking) {
            return;
        }
        asking = true;
        while (places > 0 && asked < count) {
            int number = asked++;
            Place place = new Place();
            if (asked == count) {
                allAsked.run();
            }
            question.ask(number, () -> {
                place.giveUp();
                if (++ended == count) {
                    allEnded.run();
                }
            });
        }
        asking = false;
    }

    private final class Place {
        private final Loop.Timer late = loop.schedule(LATE, this::giveUp);
        private boolean held = true;

        Place() {
            places--;
        }

        void giveUp() {
            if (held) {
                held = false;
                late.cancel();
                places++;
                askMore();
            }
        }
    }
}
