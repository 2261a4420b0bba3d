package larkspur.pages;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** A fixed set of files from the class path, held as ready answers. A request's path is only ever a key to that map. */
public final class Site {
    /** Nothing inline, nothing from elsewhere, and no way to turn a string into markup but lit-html's templates. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none';"
            + " require-trusted-types-for 'script'; trusted-types lit-html";

    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    private final Map<String, HttpResponse> files = new HashMap<>();

    /** Starts with what every page uses. */
    public Site() {
        assets("larkspur/pages", "base.css", "icon.svg", "deliberate.js", "format.js", "http.js");
        assets(
                "META-INF/resources/webjars/lit-html/3.3.1",
                "lit-html.js",
                "directive.js",
                "directive-helpers.js",
                "directives/repeat.js");
    }

    /** Serves each file of this folder as /assets/NAME. */
    public Site assets(String folder, String... names) {
        for (String name : names) {
            files.put("/assets/" + name, load(folder + "/" + name, POLICY));
        }
        return this;
    }

    /** The further directives of its Content-Security-Policy say what it may frame, and what may frame it. */
    public Site page(String path, String resource, String directives) {
        files.put(path, load(resource, POLICY + "; " + directives));
        if (!path.endsWith("/")) {
            // A page names its files relative to itself, so that it works under any prefix. So does this.
            files.put(path + "/", new HttpResponse(308, Headers.of("location", ".." + path), new byte[0]));
        }
        return this;
    }

    /** Null unless the request reads one of the files. */
    public @Nullable HttpResponse answer(HttpRequest request) {
        HttpResponse file = files.get(request.path());
        if (file == null || !(request.method().equals("GET") || request.method().equals("HEAD"))) {
            return null;
        }
        return file.status() == 200
                        && Objects.equals(
                                file.headers().get("etag"), request.headers().get("if-none-match"))
                ? new HttpResponse(304, file.headers(), new byte[0])
                : file;
    }

    /** A browser checks its copy at every load, so that it never mixes two releases' files for longer than an upgrade. */
    private static HttpResponse load(String resource, String policy) {
        try (InputStream in = Site.class.getResourceAsStream("/" + resource)) {
            byte[] body = Objects.requireNonNull(in, resource).readAllBytes();
            String type = Objects.requireNonNull(TYPES.get(resource.substring(resource.lastIndexOf('.') + 1)));
            Headers headers = Headers.of("content-type", type)
                    .with("content-security-policy", policy)
                    .with("x-content-type-options", "nosniff")
                    .with("referrer-policy", "no-referrer")
                    .with("cache-control", "no-cache")
                    .with("etag", "\"" + UUID.nameUUIDFromBytes(body) + "\"");
            return new HttpResponse(200, headers, body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
