package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import larkspur.directory.ClusterId;
import larkspur.directory.Directory;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.NodeRecord;
import larkspur.node.v1.Application;
import larkspur.node.v1.JoinResponse;
import larkspur.platform.Releases;
import larkspur.platform.Seal;
import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;
import larkspur.transport.Pace;

/** Takes in nodes that join, on the API's port, and leaves every other request to the API. */
record JoinEndpoint(
        NodeSettings settings,
        boolean firstHand,
        AtomicReference<JoinResponse> handedOn,
        BooleanSupplier isCalling,
        Directory directory,
        Pace pace,
        HttpHandler api)
        implements HttpHandler {
    static final String PATH = "/internal/join";

    /** Writes the settings now, as the first use of Jackson's mapper would stall a loop that is serving orders. */
    JoinEndpoint(
            NodeSettings settings,
            boolean firstHand,
            BooleanSupplier isCalling,
            Directory directory,
            Pace pace,
            HttpHandler api) {
        this(
                settings,
                firstHand,
                new AtomicReference<>(JoinResponse.newBuilder()
                        .setSettings(settings.cluster().toJson())
                        .setRegions(ProviderSettings.in(settings.cluster()))
                        .build()),
                isCalling,
                directory,
                pace,
                api);
    }

    /** From now on it passes on the addresses that this node was given here. */
    void handOn(JoinResponse given) {
        handedOn.set(given);
    }

    @Override
    public void handle(Exchange exchange) {
        pace.countRequest();
        if (!exchange.request().path().equals(PATH)) {
            api.handle(exchange);
            return;
        }
        Optional<byte[]> opened = Seal.ofApplications(settings.clusterSecret())
                .open(exchange.request().body());
        if (opened.isEmpty()) {
            exchange.respond(text(403, "This cluster has another --cluster-secret."));
            return;
        }
        try {
            admit(exchange, Application.parseFrom(opened.get()));
        } catch (InvalidProtocolBufferException e) {
            exchange.respond(text(400, "The application can't be read."));
        }
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return api.refuse(status, cause);
    }

    private void admit(Exchange exchange, Application application) {
        String url = application.getProfile().getUrl();
        Optional<NodeRecord> seat = directory.clusterMap().seatAt(url);
        if (url.equals(settings.profile().getUrl())) {
            exchange.respond(
                    text(409, "--url must be the new node's own, and " + url + " is node " + settings.id() + "'s."));
        } else if (application.hasNode()) {
            // This machine may once have been a founder of another cluster, whose nodes still ask here.
            if (ClusterId.agree(
                    application.getCluster(), directory.clusterMap().history().cluster())) {
                directory.locate(application.getNode(), application.getProfile().getPeer());
            }
            exchange.respond(welcome(application.getNode()));
        } else if (!directory.clusterMap().hasCluster()) {
            exchange.respond(text(503, "Its data folder belongs to no cluster yet."));
        } else if (seat.isPresent()) {
            // It has lost its disk, and the directory may be waiting for it. A drain that was ordered goes on.
            exchange.respond(welcome(seat.get().getNode()));
        } else {
            directory.submit(
                    Command.newBuilder().setJoin(application.getProfile()),
                    outcome -> exchange.respond(
                            switch (outcome) {
                                case Directory.Done _ ->
                                    directory
                                            .clusterMap()
                                            .seatAt(url)
                                            .map(given -> welcome(given.getNode()))
                                            .orElseGet(() -> text(503, "The node was declared gone at once."));
                                case Directory.Refused(String reason) -> text(409, reason);
                                case Directory.NoAnswer _ -> text(503, "The directory has no leader.");
                            }));
        }
    }

    private HttpResponse welcome(int node) {
        JoinResponse given = requireNonNull(handedOn.get());
        // A node that calls nobody passes on its own list, which the founders may be about to give the cluster.
        JoinResponse.Builder welcome = ProviderSettings.in(
                        directory.clusterMap().settings())
                .filter(_ -> isCalling.getAsBoolean())
                .map(regions -> ProviderSettings.replaceIn(given, regions))
                .orElse(given)
                .toBuilder()
                .setNode(node)
                .setFirstHand(firstHand)
                .setRelease(Releases.CURRENT)
                .setCalls(isCalling.getAsBoolean())
                .setMap(directory.clusterMap().since(0))
                .setConfirmed(directory.isConfirmed());
        return HttpResponse.of(
                200,
                "application/octet-stream",
                Seal.ofWelcomes(settings.clusterSecret()).close(welcome.build().toByteArray()));
    }

    private static HttpResponse text(int status, String text) {
        return HttpResponse.of(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
    }
}
