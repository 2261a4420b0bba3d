package larkspur.simulation;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import larkspur.load.v1.Contents;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenWait;
import larkspur.platform.Loop;

/** Gives orders waits, and passes most of them: early, late, twice, or just as they time out. The rest are left to their timeouts. */
final class Reviewers {
    private static final int MOST_RESENDS = 3;

    private final Loop loop;
    private final Dice dice;
    private final Clients clients;
    private final BooleanSupplier shopping;
    private final double waitingShare;

    Reviewers(Loop loop, Dice dice, Clients clients, BooleanSupplier shopping) {
        this.loop = loop;
        this.dice = dice;
        this.clients = clients;
        this.shopping = shopping;
        this.waitingShare = dice.oneOf(0.3, 0.9);
    }

    void addWaits(Contents.Builder contents) {
        for (int left = dice.chance(waitingShare) ? dice.between(1, 4) : 0; left > 0; left--) {
            contents.addWaitsBuilder()
                    .setName("wait-" + left)
                    .setBefore(dice.pick(List.of("payment", "stock", "shipping", "confirm")))
                    .setTimeoutMillis(dice.oneOf(1000, 3000, 10_000, 30_000))
                    .setThen(dice.chance(0.7) ? "pass" : "cancel");
        }
    }

    void about(SeenOrder order) {
        for (SeenWait wait : order.getWaitsList()) {
            if (dice.chance(0.7)) {
                pass(order, wait.getName(), 0);
            }
        }
    }

    private void pass(SeenOrder order, String name, int resends) {
        Duration delay = dice.chance(0.1) ? Duration.ofSeconds(1) : dice.millis(0.1, 15_000);
        loop.schedule(delay, () -> {
            if (shopping.getAsBoolean()) {
                clients.shop(Clients.passing(order, name), answered -> {
                    if (resends < MOST_RESENDS && (answered.getHttpStatus() != 202 || dice.chance(0.2))) {
                        pass(order, name, resends + 1);
                    }
                });
            }
        });
    }
}
