package larkspur.transport;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;

import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The head that a connection decoded last. Netty's decoder adds its fields here in place of a hash table, so of Netty's interface
 * only the methods below work. A field that HPACK repeats is the same object as before, and is not checked or copied again.
 */
@SuppressWarnings("ReferenceEquality")
final class Head extends DefaultHttp2Headers {
    static final long NO_LENGTH = -1;

    /** Names and values of a browser's request. */
    private static final int USUAL_TEXTS = 32;
    /** The fields of a larger head are not kept for comparing, so that many large heads can't each leave one behind. */
    private static final int MOST_KEPT_BYTES = 1 << 10;

    /** Any number that long fits a long. */
    private static final int MOST_DIGITS = 18;

    private @Nullable AsciiString method;
    private @Nullable AsciiString scheme;
    private @Nullable AsciiString path;
    private @Nullable AsciiString status;
    private int statusCode;
    /** A bit for each pseudo-header. */
    private int pseudoHeaders;

    private long contentLength;
    private AsciiString[] namesAndValues = new AsciiString[USUAL_TEXTS];
    private int texts;
    private int textBytes;
    /** Null once a field differs from these. */
    private @Nullable Headers fields;

    Head() {
        super(false, 0);
    }

    Head reset() {
        method = null;
        scheme = null;
        path = null;
        status = null;
        statusCode = 0;
        pseudoHeaders = 0;
        contentLength = NO_LENGTH;
        if (textBytes > MOST_KEPT_BYTES) {
            namesAndValues = new AsciiString[USUAL_TEXTS];
        }
        texts = 0;
        textBytes = 0;
        return this;
    }

    /** The decoder turns an exception from here into an error of the stream. */
    @Override
    public Http2Headers add(CharSequence name, CharSequence value) {
        if (PseudoHeaderName.hasPseudoHeaderFormat(name)) {
            addPseudoHeader(PseudoHeaderName.getPseudoHeader(name), (AsciiString) value);
        } else {
            addField((AsciiString) name, (AsciiString) value);
        }
        return this;
    }

    @Override
    public @Nullable AsciiString method() {
        return method;
    }

    @Override
    public @Nullable AsciiString scheme() {
        return scheme;
    }

    @Override
    public @Nullable AsciiString path() {
        return path;
    }

    @Override
    public @Nullable AsciiString status() {
        return status;
    }

    /** Zero if there is none, or it is not three digits. */
    int statusCode() {
        return statusCode;
    }

    boolean hasPseudoHeaders() {
        return pseudoHeaders != 0;
    }

    long contentLength() {
        return contentLength;
    }

    /** Without the pseudo-headers. These may be kept. */
    Headers fields() {
        if (fields == null || 2 * fields.size() != texts) {
            fields = new Headers(Arrays.copyOf(namesAndValues, texts));
        }
        return fields;
    }

    private void addPseudoHeader(@Nullable PseudoHeaderName name, AsciiString value) {
        if (name == null || value.isEmpty() || (pseudoHeaders & bit(name)) != 0) {
            throw new IllegalArgumentException("a pseudo-header is unknown, empty or repeated");
        }
        pseudoHeaders |= bit(name);
        switch (name) {
            case METHOD -> method = value;
            case SCHEME -> scheme = value;
            case PATH -> path = value;
            case STATUS -> {
                status = value;
                statusCode = value.length() == 3 ? (int) Math.max(0, digits(value)) : 0;
            }
            default -> {}
        }
    }

    private void addField(AsciiString name, AsciiString value) {
        if (texts == namesAndValues.length) {
            namesAndValues = Arrays.copyOf(namesAndValues, 2 * texts);
        }
        if (namesAndValues[texts] != name && !name.equals(namesAndValues[texts])) {
            defaultHtt2NameValidator().validateName(name);
            namesAndValues[texts] = name;
            fields = null;
        }
        if (namesAndValues[texts + 1] != value) {
            namesAndValues[texts + 1] = value;
            fields = null;
        }
        texts += 2;
        textBytes += name.length() + value.length();
        if (CONTENT_LENGTH.equals(name)) {
            long stated = digits(value);
            if (stated < 0 || (contentLength != NO_LENGTH && contentLength != stated)) {
                throw new IllegalArgumentException("the length is not one number");
            }
            contentLength = stated;
        }
    }

    /** Negative unless the text is digits only. Netty's parser takes signs, and divides to guard against overflow. */
    private static long digits(AsciiString text) {
        if (text.isEmpty() || text.length() > MOST_DIGITS) {
            return -1;
        }
        long number = 0;
        for (int i = 0; i < text.length(); i++) {
            int digit = text.array()[text.arrayOffset() + i] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = 10 * number + digit;
        }
        return number;
    }

    @SuppressWarnings("EnumOrdinal")
    private static int bit(PseudoHeaderName name) {
        return 1 << name.ordinal();
    }
}
