package larkspur.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.platform.StorageFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The provider regions that a founder last started with, after their checksum. Nodes that join have no such file, since members give
 * them the list.
 */
record RegionsFile(Path dataDir) {
    static final String NAME = "regions";

    private static final Logger LOG = LoggerFactory.getLogger(RegionsFile.class);

    /** That of release 0.2.0, with each region as HOST:PORT. */
    private static final Pattern FORMAT_1 = Pattern.compile("1 ([\\w.:,%\\[\\]-]+) ([\\w.:,%\\[\\]-]+)\\s*");

    Path path() {
        return dataDir.resolve(NAME);
    }

    /**
     * A damaged file counts as absent. The founder is then held against the others, as one with a new disk is.
     *
     * @param own supplies the schemes and paths that an older format lacks
     */
    Optional<Regions> read(Regions own) {
        if (!Files.exists(path())) {
            return Optional.empty();
        }
        try {
            byte[] bytes = Files.readAllBytes(path());
            Matcher old = FORMAT_1.matcher(new String(bytes, ISO_8859_1));
            if (old.matches()) {
                return Optional.of(Regions.newBuilder()
                        .addAllPayment(upgrade(old.group(1), own.getPaymentList()))
                        .addAllWarehouse(upgrade(old.group(2), own.getWarehouseList()))
                        .build());
            }
            byte[] body = Arrays.copyOfRange(bytes, Math.min(bytes.length, Integer.BYTES), bytes.length);
            if (body.length == 0 || !Arrays.equals(bytes, withChecksum(body))) {
                throw new IOException("its checksum is wrong");
            }
            return Optional.of(Regions.parseFrom(body));
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("Writing {} afresh, as it is damaged: {}", path(), e.getMessage());
            return Optional.empty();
        }
    }

    void write(Regions regions) throws IOException {
        SmallFile.store(path(), withChecksum(regions.toByteArray()));
    }

    /** Writes in the background, in order. After a failure the file keeps an older call, which serves as well. */
    Consumer<Regions> writer() {
        Executor thread = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
        return regions -> thread.execute(() -> {
            try {
                // A folder that has vanished must not be made again.
                if (Files.exists(path())) {
                    write(regions);
                }
            } catch (IOException | StorageFailure e) {
                LOG.warn("{}", e.getMessage());
            }
        });
    }

    private static List<Region> upgrade(String list, List<Region> own) {
        String[] addresses = list.split(",", -1);
        Region[] regions = new Region[addresses.length];
        Arrays.setAll(regions, index -> {
            URI like = URI.create(own.get(Math.min(index, own.size() - 1)).getUrl());
            URI url = URI.create(like.getScheme() + "://" + addresses[index] + like.getRawPath());
            Checks.requireHttp(NAME, url);
            return Region.newBuilder()
                    .setUrl(url.toString())
                    .setCalled(true)
                    .setInherited(true)
                    .build();
        });
        return List.of(regions);
    }

    private static byte[] withChecksum(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt((int) checksum.getValue())
                .put(body)
                .array();
    }
}
