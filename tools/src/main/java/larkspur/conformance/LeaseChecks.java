package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.util.List;
import java.util.Map;
import larkspur.transport.Headers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Renewing leases, by which a cluster that starts learns that its data is old, or that another copy of it runs. */
final class LeaseChecks {
    private static final String ROUTE = "POST /v1/leases";

    private LeaseChecks() {}

    static void positions(Caller caller) {
        String first = caller.fence();
        String lower = caller.nextPosition();
        String higher = caller.nextPosition();
        requireBefore(renew(caller, higher), first, "");
        // A leader that has been deposed may renew after its successor.
        requireBefore(renew(caller, lower), first, higher);
        requireBefore(renew(caller, higher), first, higher);
        FenceChecks.requireListed(caller, first, higher);

        String next = caller.drawFence();
        Reply refused = caller.install(next, List.of(first), lower);
        require(
                refused.isFencedBy(first),
                "a fence whose up_to is below the lease's position needs 412, but got %s",
                refused);
        caller.requireInstalled("a fence whose up_to is the lease's position", next, List.of(first), higher);

        long before = listedRenewal(caller);
        requireBefore(renew(caller, caller.nextPosition(caller.drawFence())), next, higher);
        FenceChecks.requireListed(caller, next, higher);
        require(listedRenewal(caller) == before, "a position under another fence has renewed the lease");
    }

    static void numbers(Caller caller) {
        String position = caller.nextPosition();
        for (int round = 0; round < 2; round++) {
            long before = numberIn(send(caller, List.of()));
            long listedBefore = listedRenewal(caller);
            require(
                    listedBefore <= before,
                    "GET /v1/fences has the renewal %d, above the %d of a later answer",
                    listedBefore,
                    before);
            long answered = numberIn(renew(caller, position));
            long listed = listedRenewal(caller);
            require(
                    before < listed && listed <= answered,
                    "a renewal needs a number above the earlier %d and not above its answer's %d, but GET /v1/fences has %d",
                    before,
                    answered,
                    listed);
        }
    }

    private static Reply renew(Caller caller, String position) {
        return send(caller, List.of(Map.of("caller", caller.name, "position", position)));
    }

    private static Reply send(Caller caller, List<Map<String, String>> leases) {
        return caller.adapter.send(
                AdapterClient.post("leases", Headers.NONE, JsonMapper.shared().valueToTree(Map.of("leases", leases))));
    }

    private static void requireBefore(Reply reply, String fence, String position) {
        List<JsonNode> leases = reply.list("leases", ROUTE);
        require(
                leases.size() == 1
                        && leases.getFirst().path("fence").asString("").equals(fence)
                        && leases.getFirst().path("previous").asString("").equals(position)
                        && leases.getFirst().path("highest").asString("").equals(position),
                "%s needs the fence %s, and '%s' as previous and highest, but got %s",
                ROUTE,
                fence,
                position,
                reply);
    }

    private static long numberIn(Reply reply) {
        JsonNode number = reply.json().path("renewal");
        require(
                reply.status() == 200 && number.isIntegralNumber(),
                "%s needs 200 with a whole number as renewal, but got %s",
                ROUTE,
                reply);
        return number.asLong();
    }

    private static long listedRenewal(Caller caller) {
        return caller.listedFence().path("renewal").asLong(0);
    }
}
