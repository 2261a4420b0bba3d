package larkspur.node;

import java.net.URI;
import larkspur.transport.ClientLimits;
import larkspur.transport.Http2Client;
import larkspur.transport.NettyLoop;

/** Connects to the providers over real sockets, with this node's keys. */
record ProviderClients(ProviderAccess access, NettyLoop loop) implements ProviderConnector {
    @Override
    public Connection open(ProviderKind provider, URI url, int regions) {
        ClientLimits limits = ClientLimits.ofProviderRegion(regions).withLongLookUps();
        Http2Client connections = new Http2Client(loop, url, access.trust(), limits);
        return new Connection(access.withKey(provider, connections), connections::closeWhenIdle);
    }

    @Override
    public boolean allowsPlaintext() {
        return access.allowsPlaintext();
    }
}
