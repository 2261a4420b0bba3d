/** Sends the spans of sampled requests and calls to a collector, by OpenTelemetry. */
@NullMarked
package larkspur.tracing;

import org.jspecify.annotations.NullMarked;
