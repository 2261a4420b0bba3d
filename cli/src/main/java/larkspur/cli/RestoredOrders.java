package larkspur.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The orders that recovery has parked, which {@code recover} offers to replay.
 *
 * @param previews one for each reason that has such dead letters. A job that names its preview takes no letter that was filed later
 */
record RestoredOrders(List<Preview> previews) {
    /** Recovery gives the second reason below cluster version 6. */
    private static final List<String> REASONS = List.of("restored", "delayed");

    record Preview(String reason, JsonNode json) {}

    static RestoredOrders find(Api api) throws InterruptedException {
        List<String> present = api.dryRun(Job.REPLAYS, "{}")
                .path("causes")
                .valueStream()
                .map(cause -> cause.path("reason").asString())
                .toList();
        Stream.Builder<Preview> previews = Stream.builder();
        for (String reason : REASONS) {
            if (present.contains(reason)) {
                previews.add(new Preview(
                        reason, api.dryRun(Job.REPLAYS, filter(reason).toString())));
            }
        }
        return new RestoredOrders(previews.build().toList());
    }

    /** Each such order has one dead letter. */
    long count() {
        return previews.stream()
                .mapToLong(preview -> preview.json.path("matched").asLong())
                .sum();
    }

    void explain(PrintWriter out) {
        out.printf("""
                Unfinished orders that recovery has parked: %,d. None of them has been charged.
                A replay goes on with them, and so charges up to that many cards. Customers may have seen some of these orders as stuck, or
                their charge as failed, so first cancel or dismiss any that must not be charged. To see them: larkspur dead-letters list --reason %s
                """, count(), previews.getFirst().reason);
    }

    /** Returns how many of them were replayed. */
    long replay(Api api, PrintWriter aside) throws InterruptedException {
        long done = 0;
        for (Preview preview : previews) {
            Job job = Job.run(
                    api, Job.REPLAYS, filter(preview.reason).set("preview", preview.json.path("preview")), aside);
            if (!job.isFinished()) {
                throw new Failure("every shard is open, but the replay has not finished: %s. Run this again"
                        .formatted(job.describe()));
            }
            done += job.json().path("done").asLong();
        }
        return done;
    }

    private static ObjectNode filter(String reason) {
        return Json.MAPPER.createObjectNode().put("reason", reason);
    }
}
