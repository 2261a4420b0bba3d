package larkspur.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import larkspur.archive.ObjectStore;
import org.junit.jupiter.api.Test;

class RestoreSourceTest {
    private static final String PART = "shop/orders-0/chain/bases/1/part-0";

    private final AtomicInteger reads = new AtomicInteger();

    @Test
    void aStoreThatHasAnsweredIsAskedAgainUnlessItSaysThatTheFileIsMissing() throws IOException {
        RestoreSource source = over(() -> switch (reads.incrementAndGet()) {
            case 1, 3, 4, 5 -> throw new IOException("503");
            case 7 -> throw new NoSuchFileException(PART);
            default -> new byte[] {7};
        });

        assertThatThrownBy(() -> source.read(PART, 0, 1)).hasMessage("503");
        assertThat(source.read(PART, 0, 1)).containsExactly(7);
        assertThat(source.read(PART, 0, 1)).containsExactly(7);
        assertThatThrownBy(() -> source.read(PART, 0, 1)).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void onlyAFewPartsAreDownloadedAtOnce() throws InterruptedException {
        CountDownLatch link = new CountDownLatch(1);
        RestoreSource source = over(() -> {
            reads.incrementAndGet();
            link.await();
            return new byte[0];
        });
        List<Thread> readers = Stream.generate(
                        () -> Thread.ofPlatform().daemon().start(new FutureTask<>(() -> source.read(PART, 0, 1))))
                .limit(96)
                .toList();
        while (!readers.stream().allMatch(reader -> reader.getState() == Thread.State.WAITING)) {
            Thread.sleep(1);
        }
        assertThat(reads.get()).isLessThanOrEqualTo(8);

        link.countDown();
        for (Thread reader : readers) {
            reader.join();
        }
        assertThat(reads).hasValue(96);
    }

    private static RestoreSource over(Callable<byte[]> read) {
        Object store = Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> read.call());
        return new RestoreSource((ObjectStore) store);
    }
}
