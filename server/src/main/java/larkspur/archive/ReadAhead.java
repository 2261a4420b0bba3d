package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;

/** Reads several blocks of a file in one request, since a walk soon needs the next ones, and each request to a bucket is slow. For one thread. */
final class ReadAhead implements ShardFiles.Source {
    /** About a thousand ordinary orders. */
    private static final int WINDOW_BYTES = 128 << 10;

    private static final int MOST_WINDOWS = 16;

    @SuppressWarnings("ArrayRecordComponent")
    private record Window(int offset, byte[] bytes) {
        boolean has(Place block) {
            return offset <= block.getOffset() && block.getOffset() + block.getLength() <= offset + bytes.length;
        }
    }

    private final ShardFiles files;
    /** By file, the least recently used first. */
    private final LinkedHashMap<ByteString, Window> windows = new LinkedHashMap<>();

    ReadAhead(ShardFiles files) {
        this.files = files;
    }

    @Override
    public List<Entry> read(Place block) throws IOException {
        String path = files.pathOf(block.getFile());
        Window window = windows.get(block.getFile());
        if (window == null || !window.has(block)) {
            int length = Math.max(WINDOW_BYTES, block.getLength());
            window = new Window(block.getOffset(), files.objectStore().read(path, block.getOffset(), length));
        }
        windows.putLast(block.getFile(), window);
        if (windows.size() > MOST_WINDOWS) {
            windows.pollFirstEntry();
        }
        int from = Math.min(block.getOffset() - window.offset, window.bytes.length);
        // In a rebuilt index, a file's last block reaches past the file's end.
        int to = Math.min(from + block.getLength(), window.bytes.length);
        return Blocks.decode(path, Arrays.copyOfRange(window.bytes, from, to));
    }
}
