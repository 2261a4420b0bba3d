package larkspur.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.api.JsonInput.Shape;
import larkspur.intake.v1.Request;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryFindings;
import larkspur.spi.v1.RecoveryReport;
import tools.jackson.core.JsonGenerator;

/** Starts the recovery of closed shards, and reports on it. Each shard recovers by itself, so one that is silent holds up no other. */
final class RecoveryEndpoints {
    static final String PATH = "/v1/recovery";

    private static final Shape OPTIONS = Shape.requiring()
            .allowing("take_over", "forget_lost_orders", "all_regions_listed", "search_all_regions", "accept_loss");

    private final Shards shards;

    RecoveryEndpoints(Shards shards) {
        this.shards = shards;
    }

    Runnable start(Call call) {
        RecoverShard.Builder asked = RecoverShard.newBuilder().setStart(true).setBy(call.author());
        JsonInput in = call.json();
        in.document(OPTIONS, field -> {
            switch (field) {
                case "take_over" -> asked.setTakeOver(in.flag());
                case "accept_loss" -> asked.setAcceptLoss(in.flag());
                case "all_regions_listed" -> asked.setAllRegionsListed(in.flag());
                case "search_all_regions" -> asked.setSearchAllRegions(in.flag());
                default -> asked.setForgetLostOrders(in.flag());
            }
        });
        return () -> askAll(call, asked.build(), 202);
    }

    Runnable read(Call call) {
        return () -> askAll(call, RecoverShard.getDefaultInstance(), 200);
    }

    private void askAll(Call call, RecoverShard asked, int status) {
        Map<Integer, RecoveryReport> reports = new TreeMap<>();
        shards.askAll(
                Request.newBuilder().setRecover(asked),
                (shard, reply) -> {
                    // An empty report would read as an open shard.
                    if (reply.hasRecovery()) {
                        reports.put(shard, reply.getRecovery());
                    }
                },
                _ -> call.answerWith(() -> call.respond(Json.response(status, json -> write(json, reports)))));
    }

    private static String phaseOf(RecoveryReport report) {
        return report.getPhase() == RecoveryReport.Phase.NEEDS_FORGET_LOST_ORDERS && report.getNeedsAllRegionsListed()
                ? "needs_all_regions_listed"
                : Json.name(report.getPhase());
    }

    private void write(JsonGenerator json, Map<Integer, RecoveryReport> reports) {
        Json.objects(json, "shards", List.copyOf(reports.entrySet()), (out, entry) -> {
            RecoveryReport report = entry.getValue();
            out.writeNumberProperty("shard", entry.getKey()).writeStringProperty("phase", phaseOf(report));
            Json.text(out, "reason", report.getReason());
            out.writeNumberProperty("timeline", report.getTimeline())
                    .writeNumberProperty("undecided", report.getUndecided());
            Json.object(out, "findings", report.getFindings(), RecoveryEndpoints::writeFindings);
        });
        json.writeNumberProperty("founded_shards", shards.map().founded());
        Json.numbers(
                json,
                "unanswered_shards",
                ClusterEndpoints.upTo(shards.count()).stream()
                        .filter(shard -> !reports.containsKey(shard))
                        .toList());
    }

    private static void writeFindings(JsonGenerator json, RecoveryFindings found) {
        json.writeNumberProperty("calls", found.getCalls())
                .writeNumberProperty("orders", found.getOrders())
                .writeNumberProperty("lost", found.getLost())
                .writeNumberProperty("confirmed", found.getConfirmed())
                .writeNumberProperty("rejected", found.getRejected())
                .writeNumberProperty("cancelled", found.getCancelled())
                .writeBooleanProperty("forgot_lost_orders", found.getForgotLostOrders())
                .writeBooleanProperty("earlier_release", found.getEarlierRelease());
    }
}
