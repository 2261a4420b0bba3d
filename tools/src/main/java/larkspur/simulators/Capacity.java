package larkspur.simulators;

import larkspur.platform.Loop;

/** Serves calls up to this region's share of the set rate, and collapses when offered far more for long enough. */
final class Capacity {
    private static final double BURST_S = 0.25;

    private final Loop loop;
    private final Conditions conditions;
    private final Stats stats;
    private final int regions;
    private final long originNanos;
    private double tokens = Double.POSITIVE_INFINITY;
    private double refilledS;
    private double windowStartS;
    private long offeredInWindow;
    private int windowsOver;
    private double downUntilS;

    Capacity(Loop loop, Conditions conditions, Stats stats, int regions) {
        this.regions = regions;
        this.loop = loop;
        this.conditions = conditions;
        this.stats = stats;
        this.originNanos = loop.nanoTime();
    }

    boolean isCollapsed() {
        return nowS() < downUntilS;
    }

    /** Turning off either setting that a collapse needs ends one. */
    void settingsChanged() {
        if (conditions.settings.collapse() == null || conditions.settings.capacity() == null) {
            downUntilS = 0;
        }
    }

    /** Counts a call as offered, and says whether there is room for it. */
    boolean admit() {
        Double ofAllRegions = conditions.settings.capacity();
        if (ofAllRegions == null) {
            return true;
        }
        double rate = ofAllRegions / regions;
        double now = nowS();
        Settings.Collapse collapse = conditions.settings.collapse();
        if (collapse != null) {
            watchOverload(now, rate, collapse);
        }
        // One more than the burst, or a low rate would lose the fraction of a token that is left after each call.
        tokens = Math.min(tokens + (now - refilledS) * rate, rate * BURST_S + 1);
        refilledS = now;
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }

    /** Cuts the time that an overload must last into windows of about a second, each of which must be over the limit. */
    private void watchOverload(double now, double rate, Settings.Collapse collapse) {
        double windows = Math.ceil(collapse.forS());
        double windowS = collapse.forS() / windows;
        double limit = rate * collapse.overRatio() * windowS;
        if (now >= windowStartS + windowS) {
            boolean unbroken = offeredInWindow > limit && now < windowStartS + 2 * windowS;
            windowsOver = unbroken ? windowsOver + 1 : 0;
            windowStartS = unbroken ? windowStartS + windowS : now;
            offeredInWindow = 0;
        }
        offeredInWindow++;
        if (windowsOver >= windows) {
            windowsOver = 0;
            downUntilS = now + collapse.downS();
            stats.collapses++;
        }
    }

    private double nowS() {
        return (loop.nanoTime() - originNanos) / 1e9;
    }
}
