package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.directory.Directory.Outcome;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.DirectoryMessage;
import larkspur.directory.v1.Verdict;
import larkspur.platform.Loop;

/** Takes this node's commands to the directory's leader, again and again until one answers. */
final class CommandClient {
    private static final Duration RETRY = Duration.ofMillis(500);
    /** Longer than it takes to open a gate, elect a leader and find it. */
    private static final int TRIES = 16;

    private final Loop loop;
    private final RandomGenerator random;
    private final HeartbeatSender heartbeatSender;
    private final Map<Long, Consumer<Outcome>> pending = new HashMap<>();

    CommandClient(Loop loop, RandomGenerator random, HeartbeatSender heartbeatSender) {
        this.loop = loop;
        this.random = random;
        this.heartbeatSender = heartbeatSender;
    }

    void submit(Command.Builder command, Consumer<Outcome> callback) {
        pending.put(command.setId(random.nextLong()).getId(), callback);
        send(command.build(), TRIES);
    }

    void take(Verdict verdict) {
        finish(
                verdict.getId(),
                verdict.getRefusal().isEmpty() ? new Directory.Done() : new Directory.Refused(verdict.getRefusal()));
    }

    private void send(Command command, int triesLeft) {
        if (triesLeft == 0) {
            finish(command.getId(), new Directory.NoAnswer());
        } else if (pending.containsKey(command.getId())) {
            heartbeatSender.send(
                    heartbeatSender.contact(), DirectoryMessage.newBuilder().setCommand(command));
            loop.schedule(RETRY, () -> send(command, triesLeft - 1));
        }
    }

    private void finish(long id, Outcome outcome) {
        Consumer<Outcome> callback = pending.remove(id);
        if (callback != null) {
            callback.accept(outcome);
        }
    }
}
