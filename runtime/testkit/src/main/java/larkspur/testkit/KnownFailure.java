package larkspur.testkit;

/**
 * The one failure that the test of a known issue expects. The test names this class in {@code @ExpectedToFail}, so any other
 * assertion that fails in it, such as one about a double charge, still fails the build.
 */
public final class KnownFailure extends RuntimeException {
    private KnownFailure(AssertionError cause) {
        super(cause);
    }

    /** Runs the assertion that the known issue breaks. Keep everything else that could fail outside it. */
    public static void of(Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError failure) {
            throw new KnownFailure(failure);
        }
    }
}
