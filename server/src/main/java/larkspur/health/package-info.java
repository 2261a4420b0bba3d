/**
 * The health report, which is the only judge of whether anything needs attention. The console, {@code larkspur status} and the alerts
 * show it. To add a finding, add its kind to {@link larkspur.health.Alarm}, and raise it in {@link larkspur.health.NodeChecks} or {@link
 * larkspur.health.GroupChecks}. A new operation or table of work needs nothing here.
 */
@NullMarked
package larkspur.health;

import org.jspecify.annotations.NullMarked;
