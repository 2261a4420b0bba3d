package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** Turns a table's rows into bytes and back. Rows are never changed, and no bytes at all must be a row too. */
public interface Codec<M> {
    Codec<ByteString> BYTES = new Codec<>() {
        @Override
        public ByteString decode(ByteString bytes) {
            return bytes;
        }

        @Override
        public ByteString encode(ByteString row) {
            return row;
        }
    };

    /** Throws {@link UnreadableException} if the bytes are no such row. */
    M decode(ByteString bytes);

    ByteString encode(M row);

    /** Takes the default instance of a Protocol Buffers message. */
    @SuppressWarnings("unchecked") // A generated message's parser is of its own type.
    static <M> Codec<M> ofMessage(M empty) {
        Parser<M> parser = (Parser<M>) ((MessageLite) empty).getParserForType();
        return new Codec<>() {
            @Override
            public M decode(ByteString bytes) {
                return bytes.isEmpty() ? empty : Bytes.decode(parser, bytes);
            }

            @Override
            public ByteString encode(M row) {
                MessageLite message = (MessageLite) row;
                return message.getSerializedSize() == 0 ? ByteString.EMPTY : message.toByteString();
            }
        };
    }
}
