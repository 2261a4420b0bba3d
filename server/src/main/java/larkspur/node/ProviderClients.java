package larkspur.node;

import java.net.URI;
import larkspur.tracing.TracedCalls;
import larkspur.tracing.Tracing;
import larkspur.transport.BatchingClient;
import larkspur.transport.ClientLimits;
import larkspur.transport.Http2Client;
import larkspur.transport.NettyLoop;

/** Connects to the providers over real sockets, with this node's keys. */
record ProviderClients(ProviderAccess access, NettyLoop loop, Tracing tracing) implements ProviderConnector {
    @Override
    public Connection open(ProviderKind provider, URI url, int regions) {
        ClientLimits limits = ClientLimits.ofProviderRegion(regions).withLongLookUps();
        Http2Client connections = new Http2Client(loop, url, access.trust(), limits);
        return new Connection(
                new TracedCalls(tracing, provider.label(), access.withKey(provider, new BatchingClient(connections))),
                connections::closeWhenIdle);
    }

    @Override
    public boolean allowsPlaintext() {
        return access.allowsPlaintext();
    }
}
