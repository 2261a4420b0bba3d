package larkspur.node;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import larkspur.node.HeapPages.Mapping;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HeapPagesTest {
    @Test
    void theHeapIsTheWritableMappingOfItsSize() {
        List<String> mappings = List.of(
                "20000000-80000000 ---p 00000000 00:00 0",
                "80000000-80100000 rw-p 00000000 00:00 0",
                "a0000000-100000000 rw-p 00000000 00:00 0",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0  [vsyscall]");

        assertThat(HeapPages.heapIn(mappings, 1536L << 20)).contains(new Mapping(0xa0000000L, 0x100000000L));
        assertThat(HeapPages.heapIn(mappings, 1024L << 20)).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void populatingAMappingLoadsEveryPageAndChangesNoByte(@TempDir Path folder) throws Exception {
        try (Arena arena = Arena.ofConfined();
                FileChannel file = FileChannel.open(
                        folder.resolve("sparse"),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE)) {
            MemorySegment pages = file.map(FileChannel.MapMode.PRIVATE, 0, 100 << 20, arena);
            pages.set(JAVA_LONG, 0, 42);
            assertThat(pages.isLoaded()).isFalse();

            new Mapping(pages.address(), pages.address() + pages.byteSize()).populate(() -> true);

            assertThat(pages.isLoaded()).isTrue();
            assertThat(pages.get(JAVA_LONG, 0)).isEqualTo(42);
        }
    }
}
