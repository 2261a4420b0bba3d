package larkspur.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** What the kernel has taken of a socket's output, and the other end has not acknowledged. Java has no call for that. */
final class SendQueue {
    private static final long SIOCOUTQ = 0x5411;
    static final boolean CAN_ASK = "Linux".equals(System.getProperty("os.name")) && PlatformDependent.hasUnsafe();

    @SuppressWarnings("restricted")
    private static final MethodHandle IOCTL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                    Linker.Option.firstVariadicArg(2));

    private SendQueue() {}

    /** False also if the system fails to tell. Call it only if it {@link #CAN_ASK}, on the loop, while the channel is open. */
    static boolean isEmpty(Channel channel) {
        Object socket = ((AbstractNioChannel) channel).unsafe().ch();
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = PlatformDependent.getInt(
                    socket,
                    PlatformDependent.objectFieldOffset(socket.getClass().getDeclaredField("fdVal")));
            MemorySegment bytes = arena.allocate(JAVA_INT);
            return (int) IOCTL.invokeExact(descriptor, SIOCOUTQ, bytes) == 0 && bytes.get(JAVA_INT, 0) == 0;
        } catch (NoSuchFieldException _) {
            return false;
        } catch (Throwable e) {
            throw new AssertionError("ioctl throws nothing", e);
        }
    }
}
