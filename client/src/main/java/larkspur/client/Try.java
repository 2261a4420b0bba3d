package larkspur.client;

import larkspur.transport.HttpClient;
import org.jspecify.annotations.Nullable;

/**
 * One try of a request, once it has ended.
 *
 * @param resend 0 for the first
 * @param sentNanos on the loop's clock
 * @param problem null if it succeeded
 * @param last no other follows
 */
public record Try(
        int resend,
        String node,
        long sentNanos,
        HttpClient.Result result,
        @Nullable Problem problem,
        boolean last) {}
