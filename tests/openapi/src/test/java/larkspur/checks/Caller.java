package larkspur.checks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import okhttp3.OkHttpClient;
import okhttp3.Response;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;

/** The generated client with one kind of key. It keeps the last exchange as it was on the wire. */
final class Caller {
    static final String CUSTOMER = "auth0|zoë+1/a b";
    static final String NOBODY = "nobody";

    /** As the description names it. */
    final String role;

    final DefaultApi api;
    Response lastResponse;
    String lastBody;

    Caller(String role) throws IOException, GeneralSecurityException {
        this.role = role;
        JsonObject cluster = cluster();
        ApiClient client = new ApiClient(new OkHttpClient.Builder()
                .addInterceptor(chain -> {
                    lastResponse = chain.proceed(chain.request());
                    lastBody = lastResponse.peekBody(Long.MAX_VALUE).string();
                    return lastResponse;
                })
                .build());
        client.setBasePath(cluster.getAsJsonArray("nodes")
                .get(0)
                .getAsJsonObject()
                .get("url")
                .getAsString());
        if (role.equals("customer")) {
            client.setBearerToken(token(cluster.get("token_key").getAsString()));
        } else if (!role.equals(NOBODY)) {
            client.setBearerToken(cluster.get(role + "_key").getAsString());
        }
        api = new DefaultApi(client);
    }

    static JsonObject cluster() throws IOException {
        return JsonParser.parseString(Files.readString(Path.of(System.getProperty("cluster"))))
                .getAsJsonObject();
    }

    private static String token(String key) throws GeneralSecurityException {
        String claims = "{\"sub\": \"%s\", \"aud\": \"larkspur\", \"exp\": %d}"
                .formatted(CUSTOMER, Instant.now().getEpochSecond() + 600);
        String signed = encode("{\"alg\": \"HS256\"}".getBytes(UTF_8)) + "." + encode(claims.getBytes(UTF_8));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key.getBytes(UTF_8), mac.getAlgorithm()));
        return signed + "." + encode(mac.doFinal(signed.getBytes(UTF_8)));
    }

    private static String encode(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
