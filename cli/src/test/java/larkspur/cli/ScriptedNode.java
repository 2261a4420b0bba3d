package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A node for one run of an operator's command.
 *
 * @param answers gives each path's JSON, with single quotes, or "" for a 404
 * @param posts gets the body of each POST
 */
record ScriptedNode(UnaryOperator<String> answers, List<String> posts) {
    Run run(Map<String, String> environment, Stream<String> words) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            if (exchange.getRequestMethod().equals("POST")) {
                posts.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            }
            String body = answers.apply(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(body.isEmpty() ? 404 : 200, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        node.start();
        try {
            StringWriter out = new StringWriter();
            StringWriter err = new StringWriter();
            String url = "--url=127.0.0.1:" + node.getAddress().getPort();
            int code = Larkspur.commandLine(environment)
                    .setOut(new PrintWriter(out, true))
                    .setErr(new PrintWriter(err, true))
                    .execute(Stream.concat(words, Stream.of(url, "--operator-key=key"))
                            .toArray(String[]::new));
            return new Run(code, out.toString(), err.toString());
        } finally {
            node.stop(0);
        }
    }
}
