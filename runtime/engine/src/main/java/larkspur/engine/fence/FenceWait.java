package larkspur.engine.fence;

import java.time.Duration;
import java.util.Optional;

/**
 * A wait for a fence, as it stands now.
 *
 * @param lastFailed how long ago the latest request that failed was sent
 */
public record FenceWait(Duration length, Optional<Duration> lastFailed, String error) {}
