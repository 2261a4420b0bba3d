package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket of an S3-compatible store. The client is told everything, so it talks to nothing but the endpoint. */
public final class S3ObjectStore implements ObjectStore {
    private static final Duration LONGEST_CONNECT = Duration.ofMillis(3100);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    /** A socket's timeout doesn't cover writing, so a store that stopped reading would hold up archiving for ever. */
    private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int MOST_DELETED_AT_ONCE = 1000;

    /** Ends the name of an object that holds an open upload's id. Not every store can list the uploads under a prefix. */
    private static final String UPLOAD = ".upload";

    private static final int LONGEST_UPLOAD_ID = 4096;

    /** More than a node's threads can use, so that a bucket that hangs holds up no call to another. */
    private static final int MOST_CONNECTIONS = 1024;

    private static final int TIMER_THREADS = 2;

    // Stores are opened freely and never closed, so none has threads or connections of its own.
    private static final ScheduledExecutorService TIMEOUTS = newTimer();
    private static final Map<Trust, SdkHttpClient> CONNECTIONS = new ConcurrentHashMap<>();

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** The location is {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX} */
    public S3ObjectStore(URI location, URI endpoint, String region, String accessKey, String secretKey, Trust trust) {
        bucket = location.getAuthority();
        prefix = (location.getPath() + "/").replaceAll("/+", "/").substring(1);
        client = S3Client.builder()
                .endpointOverride(Urls.forJdk(endpoint))
                .forcePathStyle(true)
                // The environment could turn these on, and the client refuses them beside an endpoint.
                .fipsEnabled(false)
                .dualstackEnabled(false)
                .region(Region.of(region))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings -> settings.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .scheduledExecutorService(TIMEOUTS)
                        .apiCallTimeout(LONGEST_CALL))
                // Not every store knows Amazon's own checksums, and each file is read back anyway.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Where a checksum is required, as for deletions, some stores take only Content-MD5.
                .addPlugin(LegacyMd5Plugin.create())
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .httpClient(CONNECTIONS.computeIfAbsent(trust, S3ObjectStore::newConnections))
                .build();
    }

    private static ScheduledExecutorService newTimer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                TIMER_THREADS,
                Thread.ofPlatform().name("bucket-timeouts-", 0).daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    private static SdkHttpClient newConnections(Trust trust) {
        return Apache5HttpClient.builder()
                .maxConnections(MOST_CONNECTIONS)
                .connectionTimeout(LONGEST_CONNECT)
                .socketTimeout(LONGEST_SILENCE)
                .tlsTrustManagersProvider(() -> new TrustManager[] {trust.manager()})
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(false)
                        .build())
                .build();
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        try {
            client.putObject(putting(name, bytes).build(), RequestBody.fromBytes(bytes));
        } catch (SdkException e) {
            throw failure("writing " + this + name, e);
        }
    }

    @Override
    public boolean putIfAbsent(String name, byte[] bytes) throws IOException {
        try {
            client.putObject(putting(name, bytes).ifNoneMatch("*").build(), RequestBody.fromBytes(bytes));
            return true;
        } catch (SdkException e) {
            if (e instanceof S3Exception answer && answer.statusCode() == PRECONDITION_FAILED) {
                return false;
            }
            throw failure("writing " + this + name, e);
        }
    }

    /** A bucket with Object Lock refuses a file that comes without a digest. */
    private PutObjectRequest.Builder putting(String name, byte[] bytes) {
        return PutObjectRequest.builder().bucket(bucket).key(prefix + name).contentMD5(Md5Utils.md5AsBase64(bytes));
    }

    /** A multipart upload of one part, since a store can be told to refuse no other kind of write. */
    @Override
    public Upload beginUpload(String name) throws IOException {
        try {
            String id = client.createMultipartUpload(
                            create -> create.bucket(bucket).key(prefix + name))
                    .uploadId();
            put(name + UPLOAD, id.getBytes(UTF_8));
            return new MultipartUpload(name, id);
        } catch (SdkException e) {
            throw failure("writing " + this + name, e);
        }
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        for (String name : list(folder)) {
            if (name.endsWith(UPLOAD)) {
                try {
                    String id = new String(read(name, 0, LONGEST_UPLOAD_ID), UTF_8);
                    new MultipartUpload(name.substring(0, name.length() - UPLOAD.length()), id).cancel();
                } catch (NoSuchFileException _) {
                    // The upload has ended since it was listed.
                }
            }
        }
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        try {
            return client.getObjectAsBytes(
                            get -> get.bucket(bucket).key(prefix + name).range(range))
                    .asByteArrayUnsafe();
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(this + name);
        } catch (SdkException e) {
            if (e instanceof S3Exception answer && answer.statusCode() == RANGE_NOT_SATISFIABLE) {
                return new byte[0];
            }
            throw failure("reading " + this + name, e);
        }
    }

    /** The endpoint is left out, since nodes may reach one store at different addresses. */
    @Override
    public String identityOf(String name) {
        return Md5Utils.md5AsBase64((bucket + '/' + prefix + name).getBytes(UTF_8))
                .replaceAll("\\W", "");
    }

    @Override
    public List<String> list(String folder) throws IOException {
        try {
            return client
                    .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix + folder + "/"))
                    .contents()
                    .stream()
                    .map(file -> file.key().substring(prefix.length()))
                    .toList();
        } catch (SdkException e) {
            throw failure("listing " + this + folder, e);
        }
    }

    @Override
    public List<String> children(String folder) throws IOException {
        String within = folder.isEmpty() ? prefix : prefix + folder + "/";
        try {
            return client
                    .listObjectsV2Paginator(
                            list -> list.bucket(bucket).prefix(within).delimiter("/"))
                    .stream()
                    .flatMap(page -> Stream.concat(
                            page.commonPrefixes().stream().map(CommonPrefix::prefix),
                            page.contents().stream().map(S3Object::key)))
                    .map(key -> key.substring(within.length()).replace("/", ""))
                    .filter(name -> !name.isEmpty())
                    .sorted()
                    .toList();
        } catch (SdkException e) {
            throw failure("listing " + this + folder, e);
        }
    }

    @Override
    public void delete(List<String> names) throws IOException {
        for (List<String> some : names.stream()
                .gather(Gatherers.windowFixed(MOST_DELETED_AT_ONCE))
                .toList()) {
            List<ObjectIdentifier> keys = some.stream()
                    .map(name -> ObjectIdentifier.builder().key(prefix + name).build())
                    .toList();
            try {
                int refused = client.deleteObjects(delete -> delete.bucket(bucket)
                                .delete(all -> all.objects(keys).quiet(true)))
                        .errors()
                        .size();
                if (refused > 0) {
                    throw new IOException("%s has refused to delete %d files".formatted(this, refused));
                }
            } catch (SdkException e) {
                throw failure("deleting " + this + some.getFirst(), e);
            }
        }
    }

    /** Of a store's refusal only the status and the code are kept, because its message may quote the request and its key. */
    private static IOException failure(String action, SdkException e) {
        if (e instanceof S3Exception refusal) {
            String code = Objects.toString(refusal.awsErrorDetails().errorCode(), "");
            return new IOException("%s: the store answered %d %s"
                    .formatted(action, refusal.statusCode(), code.matches("([A-Za-z]|MD5|SHA256){1,64}") ? code : "")
                    .strip());
        }
        return new IOException(action + ": " + e.getMessage(), e);
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }

    private final class MultipartUpload implements Upload {
        private final String name;
        private final String id;

        MultipartUpload(String name, String id) {
            this.name = name;
            this.id = id;
        }

        @Override
        public void complete(byte[] bytes) throws IOException {
            try {
                String tag = client.uploadPart(
                                part -> part.bucket(bucket)
                                        .key(prefix + name)
                                        .uploadId(id)
                                        .partNumber(1)
                                        .contentMD5(Md5Utils.md5AsBase64(bytes)),
                                RequestBody.fromBytes(bytes))
                        .eTag();
                CompletedPart part =
                        CompletedPart.builder().partNumber(1).eTag(tag).build();
                client.completeMultipartUpload(complete -> complete.bucket(bucket)
                        .key(prefix + name)
                        .uploadId(id)
                        .multipartUpload(all -> all.parts(part)));
            } catch (NoSuchUploadException _) {
                throw new NoSuchFileException(S3ObjectStore.this + name);
            } catch (SdkException e) {
                throw failure("writing " + S3ObjectStore.this + name, e);
            }
            try {
                delete(List.of(name + UPLOAD));
            } catch (IOException _) {
                // The file is stored, and failing now would have it stored once more. The next sweep deletes the id.
            }
        }

        @Override
        public void cancel() throws IOException {
            try {
                client.abortMultipartUpload(
                        abort -> abort.bucket(bucket).key(prefix + name).uploadId(id));
            } catch (NoSuchUploadException _) {
                // It has been completed or cancelled already.
            } catch (SdkException e) {
                throw failure("cancelling the upload of " + S3ObjectStore.this + name, e);
            }
            delete(List.of(name + UPLOAD));
        }
    }
}
