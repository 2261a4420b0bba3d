package larkspur.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** What the pages do is tested in a browser, by tests/pages. */
class SiteTest {
    private final Site site = new Site().page("/console", "larkspur/pages/console.html", "frame-ancestors 'none'");

    @Test
    void aPageComesWithItsPolicy() {
        for (String target : List.of("/console", "/console?from=mail")) {
            HttpResponse page = site.answer(HttpRequest.get(target, Headers.NONE));

            assertThat(page.text()).contains("<title>Larkspur console");
            assertThat(page.headers().get("content-security-policy"))
                    .startsWith("default-src 'none'")
                    .endsWith("frame-ancestors 'none'")
                    .doesNotContain("unsafe");
        }
    }

    @Test
    void aTrailingSlashLeadsToThePageUnderAnyPrefix() {
        HttpResponse answer = site.answer(HttpRequest.get("/console/", Headers.NONE));

        assertThat(answer.status()).isEqualTo(308);
        assertThat(answer.headers().get("location")).isEqualTo("../console");
    }

    @Test
    void aBrowsersCopyIsConfirmedOnlyIfItIsTheSame() {
        Headers copy = Headers.of(
                "if-none-match",
                site.answer(HttpRequest.get("/console", Headers.NONE)).headers().get("etag"));

        assertThat(site.answer(HttpRequest.get("/console", copy)).status()).isEqualTo(304);
        assertThat(site.answer(HttpRequest.get("/assets/base.css", copy)).status())
                .isEqualTo(200);
    }

    @Test
    void nothingElseOnTheClassPathIsServed() {
        for (String path :
                List.of("/assets/Site.class", "/assets/console.html", "/assets/../pages/base.css", "/assets/")) {
            assertThat(site.answer(HttpRequest.get(path, Headers.NONE))).isNull();
        }
        assertThat(site.answer(HttpRequest.post("/console", Headers.NONE, new byte[0])))
                .isNull();
    }
}
