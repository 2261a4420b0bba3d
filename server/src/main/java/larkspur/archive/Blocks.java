package larkspur.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import larkspur.archive.v1.Block;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Move;
import larkspur.archive.v1.Place;

/** A file in the making: compressed blocks, one after another. */
final class Blocks implements AutoCloseable {
    private static final int VERSION = 1;

    /** Far more than a block has. A damaged length must not exhaust the heap. */
    private static final int MOST_BYTES = 16 << 20;

    /** Making one costs as much as reading a block. */
    private static final ThreadLocal<ZstdDecompressCtx> READER = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setChecksum(true);
    private final ByteArrayOutputStream file = new ByteArrayOutputStream();

    Blocks(ByteString nonce) {
        append(Block.newBuilder().setNonce(nonce));
    }

    Place add(List<Entry> entries) {
        return append(Block.newBuilder().addAllEntries(entries));
    }

    byte[] bytes() {
        return file.toByteArray();
    }

    /** The file, with a block before it that says where its blocks were in the file that it replaces. */
    byte[] bytesAfter(List<Move> moves) {
        return ByteString.copyFrom(frameOf(Block.newBuilder().addAllMoves(moves)))
                .concat(ByteString.copyFrom(bytes()))
                .toByteArray();
    }

    @Override
    public void close() {
        zstd.close();
    }

    /** The frame that begins at this offset. */
    static byte[] frameAt(String file, byte[] bytes, int offset) throws IOException {
        try {
            return Arrays.copyOfRange(bytes, offset, offset + (int) Zstd.findFrameCompressedSize(bytes, offset));
        } catch (ZstdException | IndexOutOfBoundsException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    static List<Entry> decode(String file, byte[] frame) throws IOException {
        return parse(file, frame).getEntriesList();
    }

    static Block parse(String file, byte[] frame) throws IOException {
        Block block;
        try {
            int size = Math.clamp(Zstd.getFrameContentSize(frame), 0, MOST_BYTES);
            block = Block.parseFrom(READER.get().decompress(frame, size));
        } catch (IndexOutOfBoundsException e) {
            throw new IOException(file + " is damaged: it has been cut short", e);
        } catch (ZstdException | InvalidProtocolBufferException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
        if (block.getVersion() != VERSION) {
            throw new IOException("%s is in archive format %d, and this release reads only %d"
                    .formatted(file, block.getVersion(), VERSION));
        }
        return block;
    }

    /** A whole file's entries. Messages that follow one another parse as one, which has all their entries. */
    static List<Entry> decodeAll(byte[] intactFile) throws IOException {
        try (InputStream blocks = new ZstdInputStream(new ByteArrayInputStream(intactFile))) {
            return Block.parseFrom(blocks).getEntriesList();
        }
    }

    private Place append(Block.Builder block) {
        byte[] frame = frameOf(block);
        Place place = Place.newBuilder()
                .setOffset(file.size())
                .setLength(frame.length)
                .build();
        file.writeBytes(frame);
        return place;
    }

    private byte[] frameOf(Block.Builder block) {
        return zstd.compress(block.setVersion(VERSION).build().toByteArray());
    }
}
