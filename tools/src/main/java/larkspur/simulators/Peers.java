package larkspur.simulators;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Requests between a provider's regions. Each says whom it is for, so that regions with different lists notice. */
final class Peers {
    private static final String ADDRESSEE = "larkspur-region";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Provider provider;
    private final Regions regions;
    private final List<HttpClient> clients;

    Peers(Provider provider, Regions regions, List<HttpClient> clients) {
        this.provider = provider;
        this.regions = regions;
        this.clients = clients;
    }

    /** No answer becomes a 502. */
    void ask(int region, String method, String target, byte[] body, Consumer<HttpResponse> then) {
        HttpRequest request = HttpRequest.of(method, target, Headers.of(ADDRESSEE, name(region)), body);
        clients.get(region)
                .send(
                        request,
                        TIMEOUT,
                        result -> then.accept(
                                switch (result) {
                                    case HttpResponse response -> response;
                                    case HttpClient.NotSent(String cause) -> unreachable(region, cause);
                                    case HttpClient.InDoubt(String cause) -> unreachable(region, cause);
                                }));
    }

    /** This region is asked too. The answers are in the regions' order. */
    void askAll(String method, String target, byte[] body, Consumer<List<HttpResponse>> then) {
        HttpResponse[] answers = new HttpResponse[regions.count()];
        for (int each = 0; each < answers.length; each++) {
            int region = each;
            ask(region, method, target, body, answer -> {
                answers[region] = answer;
                if (!Arrays.asList(answers).contains(null)) {
                    then.accept(List.of(answers));
                }
            });
        }
    }

    void requireForUs(HttpRequest request) {
        String addressee = request.headers().get(ADDRESSEE);
        if (addressee != null && !addressee.equals(name(regions.own()))) {
            throw new BadInput("a request for %s reached %s: give every region the same --regions, and its own --region"
                    .formatted(addressee, name(regions.own())));
        }
    }

    private String name(int region) {
        return provider + " " + regions.name(region);
    }

    private HttpResponse unreachable(int region, String cause) {
        return Answers.problem(
                502,
                "region_unreachable",
                "%s at %s did not answer (%s). Others may have acted; send it again"
                        .formatted(name(region), regions.urls().get(region), cause));
    }
}
