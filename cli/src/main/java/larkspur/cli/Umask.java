package larkspur.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The process's umask. It is the only way to set the mode of the files that libraries and the JVM itself create. */
final class Umask {
    /** Every right of the group and of other users. */
    private static final int ALL_BUT_THE_OWNER = 0b000_111_111;

    private Umask() {}

    /** From now on, only this user can read what the process and its children create. */
    @SuppressWarnings("restricted")
    static void makeNewFilesPrivate() {
        Linker linker = Linker.nativeLinker();
        MethodHandle umask =
                linker.downcallHandle(linker.defaultLookup().findOrThrow("umask"), FunctionDescriptor.ofVoid(JAVA_INT));
        try {
            umask.invokeExact(ALL_BUT_THE_OWNER);
        } catch (Throwable e) {
            throw new AssertionError("umask can't fail", e);
        }
    }
}
