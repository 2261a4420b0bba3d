package larkspur.client;

import larkspur.transport.HttpClient;
import org.jspecify.annotations.Nullable;

/**
 * One try of a request, once it has ended.
 *
 * @param resend 0 for the first
 * @param sentNanos on the loop's clock
 * @param problem null if it succeeded
 * @param tookNoEffect it failed, and certainly did nothing: it was never sent, or the node said {@code not_executed}
 * @param last no other follows
 */
public record Try(
        int resend,
        String node,
        long sentNanos,
        HttpClient.Result result,
        @Nullable Problem problem,
        boolean tookNoEffect,
        boolean last) {}
