package larkspur.transport;

import java.net.ProtocolException;

/** The other side of a link runs a release that can't work with this one. */
final class VersionMismatch extends ProtocolException {
    private static final long serialVersionUID = 1;

    VersionMismatch(String cause) {
        super(cause);
    }
}
