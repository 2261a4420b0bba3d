package larkspur.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;

/**
 * Netty's allocator, which also reports that direct memory has run out. The JVM exits only if the heap does, and Netty hides the error in a
 * write's promise. Each further try would collect and sleep on the loop, so the process would hang.
 */
final class WatchedAllocator extends AbstractByteBufAllocator {
    private final Consumer<Throwable> onExhausted;

    WatchedAllocator(Consumer<Throwable> onExhausted) {
        super(true);
        this.onExhausted = onExhausted;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        try {
            return ByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
        } catch (OutOfMemoryError exhausted) {
            onExhausted.accept(exhausted);
            throw exhausted;
        }
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return ByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return ByteBufAllocator.DEFAULT.isDirectBufferPooled();
    }
}
