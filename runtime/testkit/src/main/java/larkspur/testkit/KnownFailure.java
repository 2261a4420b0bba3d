package larkspur.testkit;

import java.lang.reflect.Method;
import java.util.stream.Stream;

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
        refuseTestTemplates();
        try {
            assertion.run();
        } catch (AssertionError failure) {
            throw new KnownFailure(failure);
        }
    }

    /** The mark has no effect on a parameterized or repeated test, which would go on passing once its bug is fixed. */
    private static void refuseTestTemplates() {
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE).forEach(frame -> {
            for (Method method : frame.getDeclaringClass().getDeclaredMethods()) {
                if (method.getName().equals(frame.getMethodName())
                        && has(method, "ExpectedToFail")
                        && !has(method, "Test")) {
                    throw new IllegalStateException("@ExpectedToFail works only on a plain @Test, so split "
                            + method.getName() + " into those");
                }
            }
        });
    }

    private static boolean has(Method method, String annotation) {
        return Stream.of(method.getAnnotations())
                .anyMatch(each -> each.annotationType().getSimpleName().equals(annotation));
    }
}
