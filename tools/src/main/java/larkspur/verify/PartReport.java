package larkspur.verify;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import larkspur.load.Part;
import larkspur.verify.checks.Tally;
import larkspur.verify.checks.Terms;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one part of a verification hands to the merge. It holds counts and a few examples, and no payment token.
 *
 * @param histories the names of their folders
 * @param sales the seeds of those histories, which the parts of one sale share
 */
record PartReport(
        int format,
        Part part,
        Verifier options,
        Terms.@Nullable BacklogLimit backlogLimit,
        Set<String> histories,
        Set<Long> sales,
        List<String> notes,
        Tally tally) {
    static final int FORMAT = 2;

    private static final JsonMapper JSON = JsonMapper.builder()
            .changeDefaultVisibility(
                    visible -> visible.withVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY))
            .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    static PartReport read(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException("There is no file " + file);
        }
        byte[] saved = Files.readAllBytes(file);
        if (saved.length == 0) {
            throw new IOException(file + " is empty: its part has not finished");
        }
        try {
            JsonNode json = JSON.readTree(saved);
            int format = json.required("format").asInt();
            if (format != FORMAT) {
                throw new IOException(
                        "%s is in format %d, and this build reads format %d".formatted(file, format, FORMAT));
            }
            return JSON.treeToValue(json, PartReport.class);
        } catch (JacksonException e) {
            throw new IOException(file + " is not a whole file from `verify --save`", e);
        }
    }

    void write(Path file) throws IOException {
        Files.write(file, JSON.writeValueAsBytes(this));
    }
}
