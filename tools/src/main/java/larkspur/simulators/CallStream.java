package larkspur.simulators;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import larkspur.simulators.v1.Call;

/** The answer to {@code GET /sim/own/calls}: a byte with the format's version, and then each {@link Call} after its length. */
public final class CallStream {
    static final String TYPE = "application/octet-stream";

    private static final byte VERSION = 1;
    private static final int FIRST_FIELD_AS_TEXT = 0x0a;
    private static final int BUFFER_BYTES = 1 << 16;

    private CallStream() {}

    /** Hands each call over unparsed. */
    public static void read(InputStream stream, Consumer<byte[]> each) throws IOException {
        int version = stream.read();
        if (version != VERSION) {
            throw new IOException("its calls are in format " + version + ", and this build reads format " + VERSION);
        }
        CodedInputStream in = CodedInputStream.newInstance(stream, BUFFER_BYTES);
        while (!in.isAtEnd()) {
            each.accept(in.readByteArray());
            in.resetSizeCounter();
        }
    }

    public static List<Call> parse(byte[] stream) throws IOException {
        List<byte[]> encoded = new ArrayList<>();
        read(new ByteArrayInputStream(stream), encoded::add);
        List<Call> calls = new ArrayList<>();
        for (byte[] call : encoded) {
            calls.add(Call.parseFrom(call));
        }
        return calls;
    }

    /** The first field of a call, or of any message that begins with its customer. Empty if there is none. */
    public static String customerOf(byte[] bytes, int offset, int length) {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
            return in.readTag() == FIRST_FIELD_AS_TEXT ? in.readString() : "";
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    static byte[] head() {
        return new byte[] {VERSION};
    }

    static byte[] chunk(List<byte[]> calls) {
        byte[] chunk = new byte
                [calls.stream()
                        .mapToInt(CodedOutputStream::computeByteArraySizeNoTag)
                        .sum()];
        CodedOutputStream out = CodedOutputStream.newInstance(chunk);
        try {
            for (byte[] call : calls) {
                out.writeByteArrayNoTag(call);
            }
        } catch (IOException impossible) {
            throw new AssertionError(impossible);
        }
        return chunk;
    }
}
