package larkspur.engine.fence;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.platform.Loop;

/** Reads one caller's lease at one region until it has run out. It changes nothing there, so it can't disturb the lease's holder. */
final class LeaseProbe {
    private static final Duration AFTER_A_FAILURE = Duration.ofMillis(500);

    /** What the probe has found so far. */
    enum Finding {
        /** It has had no answer yet, or waits for the lease's time to pass. */
        PENDING,
        /** Its latest request failed. */
        SILENT,
        /** Somebody has renewed the lease since the probe first read it. */
        RENEWED,
        RUN_OUT
    }

    private final Loop loop;
    private final Region region;
    private final RegionLeases leases;
    private final String caller;
    private final Predicate<Optional<Witness.CallerFence>> goesOn;
    private final Runnable onChange;
    private Finding finding = Finding.PENDING;
    private String error = "";
    private long firstRenewal = -1;
    private boolean stopped;

    /** @param goesOn sees what each read finds of the caller. If it returns false, the region counts as silent, and is read again */
    LeaseProbe(
            Loop loop,
            Region region,
            RegionLeases leases,
            String caller,
            Predicate<Optional<Witness.CallerFence>> goesOn,
            Runnable onChange) {
        this.loop = loop;
        this.region = region;
        this.leases = leases;
        this.caller = caller;
        this.goesOn = goesOn;
        this.onChange = onChange;
    }

    void start() {
        loop.execute(this::read);
    }

    void stop() {
        stopped = true;
    }

    Finding finding() {
        return finding;
    }

    /** Whether the region has answered a read. */
    boolean hasBeenAnswered() {
        return firstRenewal >= 0;
    }

    /** Why the region counts as silent. */
    String error() {
        return error;
    }

    private void read() {
        if (stopped) {
            return;
        }
        long runOutThrough = leases.runOutThrough();
        HedgedRequest.<Witness.FencesAnswer>send(
                loop, () -> !stopped, to -> region.witness().fences(caller, to), answer -> {
                    if (stopped) {
                        return;
                    }
                    switch (answer) {
                        case Witness.Failed(String cause) -> fail(cause);
                        case Witness.Fences found ->
                            judge(
                                    found.fences().stream()
                                            .filter(each -> each.caller().equals(caller))
                                            .findAny(),
                                    runOutThrough);
                    }
                });
    }

    private void judge(Optional<Witness.CallerFence> found, long runOutThrough) {
        if (!goesOn.test(found)) {
            fail("it has lost the fence");
            return;
        }
        long renewal = found.map(Witness.CallerFence::renewal).orElse(0L);
        firstRenewal = firstRenewal < 0 ? renewal : firstRenewal;
        if (renewal <= runOutThrough) {
            find(Finding.RUN_OUT);
        } else {
            leases.awaitRunOut(renewal, failure -> failure.ifPresentOrElse(this::fail, this::read));
            find(renewal == firstRenewal ? Finding.PENDING : Finding.RENEWED);
        }
    }

    private void fail(String cause) {
        error = cause;
        loop.schedule(AFTER_A_FAILURE, this::read);
        // A lease that is being renewed does not end because one request has failed.
        find(finding == Finding.RENEWED ? Finding.RENEWED : Finding.SILENT);
    }

    private void find(Finding next) {
        if (!stopped) {
            finding = next;
            onChange.run();
        }
    }
}
