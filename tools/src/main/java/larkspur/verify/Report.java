package larkspur.verify;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Words a verdict. */
final class Report {
    private static final int JSON_VERSION = 1;

    private Report() {}

    static String text(Verdict verdict) {
        StringBuilder out = new StringBuilder();
        line(out, "Orders in %s: %s", count(verdict.histories(), "history", "histories"), census(verdict.orders()));
        if (verdict.resolved() > 0) {
            line(out, "Of those, found by reading after an unknown outcome: %,d", verdict.resolved());
        }
        if (!verdict.placedByHand().isEmpty()) {
            line(out, "Orders in no history, as when placed by hand: %s", census(verdict.placedByHand()));
        }
        out.append('\n');
        for (Verdict.Line each : verdict.promises()) {
            String result = switch (each.result()) {
                case HOLDS -> each.checked() == 0 ? "no evidence" : "holds";
                case BROKEN -> "BROKEN";
                case NOT_JUDGED -> "not judged";
            };
            String counts = each.result() == Verdict.Result.NOT_JUDGED
                    ? ""
                    : String.format(Locale.ROOT, "%,11d %s", each.checked(), each.promise().unit);
            line(out, "%-8s  %-11s  %-49s %s", each.promise(), result, each.promise().title, counts);
            each.examples().forEach(example -> line(out, "          - %s", example));
            if (each.violations() > each.examples().size()) {
                line(
                        out,
                        "          and %,d more",
                        each.violations() - each.examples().size());
            }
        }
        out.append('\n');
        verdict.notes().forEach(note -> line(out, "Note: %s", note));
        List<String> broken = verdict.promises().stream()
                .filter(each -> each.result() == Verdict.Result.BROKEN)
                .map(each -> each.promise().name())
                .toList();
        if (verdict.part().of() == 1) {
            line(
                    out,
                    "%s",
                    broken.isEmpty() ? "PASS: every judged promise holds" : "FAIL: " + String.join(", ", broken));
        } else if (broken.isEmpty()) {
            line(
                    out,
                    "Nothing is broken in part %s. Only `verify --merge` of all parts gives the verdict",
                    verdict.part());
        } else {
            line(out, "FAIL in part %s: %s", verdict.part(), String.join(", ", broken));
        }
        return out.toString();
    }

    static String json(Verdict verdict) {
        ObjectNode root = JsonMapper.shared()
                .createObjectNode()
                .put("v", JSON_VERSION)
                .put("ok", verdict.holds())
                .put("part", verdict.part().toString())
                .put("histories", verdict.histories())
                .putPOJO("orders", verdict.orders())
                .put("resolved", verdict.resolved())
                .putPOJO("placed_by_hand", verdict.placedByHand());
        ArrayNode promises = root.putArray("promises");
        for (Verdict.Line each : verdict.promises()) {
            promises.addObject()
                    .put("id", each.promise().name())
                    .put("title", each.promise().title)
                    .put("result", each.result().name().toLowerCase(Locale.ROOT))
                    .put("checked", each.checked())
                    .put("unit", each.promise().unit)
                    .put("violations", each.violations())
                    .putPOJO("examples", each.examples());
        }
        return JsonMapper.shared().writeValueAsString(root.putPOJO("notes", verdict.notes()));
    }

    static String jsonError(String message) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("v", JSON_VERSION)
                .put("ok", false)
                .put("error", message)
                .toString();
    }

    /** Ids, keys and answers are other people's text, and must not steer a terminal or forge a line. */
    static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void line(StringBuilder out, String format, Object... values) {
        out.append(printable(String.format(Locale.ROOT, format, values)).stripTrailing())
                .append('\n');
    }

    private static String census(Map<String, Long> byStatus) {
        long total = byStatus.values().stream().mapToLong(Long::longValue).sum();
        return total == 0
                ? "none"
                : byStatus.entrySet().stream()
                        .map(each -> String.format(Locale.ROOT, "%,d %s", each.getValue(), each.getKey()))
                        .collect(Collectors.joining(", ", String.format(Locale.ROOT, "%,d (", total), ")"));
    }

    private static String count(int count, String one, String many) {
        return count + " " + (count == 1 ? one : many);
    }
}
