package larkspur.backup;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import larkspur.api.v1.NodeReport;
import larkspur.archive.RemountWatch;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.BaseManifest;
import larkspur.backup.v1.EarlySource;
import larkspur.platform.ClusterSecret;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.Seal;
import larkspur.storage.AbsentFiles;
import larkspur.storage.AbsentFiles.Urgency;
import larkspur.storage.AbsentFiles.Wanted;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the sealed files that a restore has left in the backup, while the node serves. Use it on the loop. See journal/opening-early.md. */
public final class SealedFileRestore {
    private static final Logger LOG = LoggerFactory.getLogger(SealedFileRestore.class);
    private static final Duration POLL = Duration.ofSeconds(1);

    /** A bucket sends about 80 MB a second on one connection. Each file holds up to 20 MB of heap meanwhile. */
    private static final int MOST_AT_ONCE = 4;

    /** A file that has failed rests, so that it holds up no other, and so does its place among those under way. */
    private static final Duration FILE_REST = Duration.ofSeconds(5);

    private static final Duration PLACE_REST = Duration.ofMillis(500);

    private final Loop loop;
    private final AbsentFiles absent;
    private final Backup.Setup setup;
    private final ClusterSecret secret;
    private final StoreWorker worker;
    private final Map<ByteString, BackupFiles> sources = new ConcurrentHashMap<>();

    /** The files that are under way or resting. */
    private final Set<String> taken = new HashSet<>();

    /** Work that was given up on a store that hung may still end, beside the next try of its file. */
    private final Set<String> arriving = ConcurrentHashMap.newKeySet();

    private Optional<StoreAddress> store = Optional.empty();
    private int underWay;
    private boolean restoring;

    SealedFileRestore(Loop loop, AbsentFiles absent, Backup.Setup setup, ClusterSecret secret) {
        this.loop = loop;
        this.absent = absent;
        this.setup = setup;
        this.secret = secret;
        this.worker = new StoreWorker(loop, setup.segments().fresh(), "Old orders are not coming back from the backup");
        worker.expectPromptAnswers(
                () -> store, new RemountWatch(loop, setup.segments(), setup.open(), this::startOver));
        loop.execute(this::poll);
    }

    private void startOver() {
        sources.clear();
        worker.leaveStore();
    }

    /** Says where a backup is, and how to read it, to nodes with this secret and nobody else. */
    public static ByteString sourceOf(StoreAddress address, ClusterSecret ofBackup, String ofNodes) {
        EarlySource source = EarlySource.newBuilder()
                .setPlace(Places.of(address))
                .addAllSecrets(ofBackup.all().toList())
                .build();
        return ByteString.copyFrom(sealOf(ofNodes).closeRepeatably(source.toByteArray()));
    }

    private static Seal sealOf(String secret) {
        return Seal.ofSetting(secret, "source of a restore");
    }

    NodeReport.Backup.Builder status() {
        long bytes = absent.sizeBytes();
        return NodeReport.Backup.newBuilder()
                .setAbsentBytes(bytes)
                .setAbsentTrouble(worker.recentTrouble().filter(_ -> bytes > 0).orElse(""));
    }

    private void poll() {
        loop.schedule(POLL, this::poll);
        fetchMore();
        if (restoring && absent.sizeBytes() == 0) {
            restoring = false;
            LOG.info("This node's sealed files are all back from the backup");
        }
    }

    private void fetchMore() {
        while (underWay < MOST_AT_ONCE) {
            Optional<Wanted> next =
                    absent.mostWanted(name -> !taken.contains(name)).filter(this::mayBegin);
            if (next.isEmpty()) {
                return;
            }
            fetch(next.get());
        }
    }

    /** A node that is busy with orders takes one file at a time, unless its own work waits for them. */
    private boolean mayBegin(Wanted file) {
        return underWay == 0
                || file.urgency() == Urgency.AWAITED
                || loop.load().headroom(LoadMonitor.Priority.UPKEEP) >= 1;
    }

    private void fetch(Wanted file) {
        if (!restoring) {
            restoring = true;
            LOG.info("Fetching {} MiB of sealed files from the backup", absent.sizeBytes() >> 20);
        }
        underWay++;
        taken.add(file.name());
        store = addressIn(file.source());
        worker.attempt(() -> deliver(file.name(), read(file)), done -> {
            loop.schedule(done ? Duration.ZERO : FILE_REST, () -> taken.remove(file.name()));
            loop.schedule(done ? Duration.ZERO : PLACE_REST, () -> {
                underWay--;
                fetchMore();
            });
        });
    }

    private void deliver(String name, byte[] bytes) throws IOException {
        if (!arriving.add(name)) {
            throw new IOException("an earlier try is still writing " + name);
        }
        try {
            absent.deliver(name, bytes);
        } finally {
            arriving.remove(name);
        }
    }

    private byte[] read(Wanted file) throws IOException {
        BackupFiles files = open(file.source());
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(file.sizeBytes()));
        for (String part : BaseFolder.partsOf(List.of(BaseManifest.File.parseFrom(file.place())))) {
            bytes.writeBytes(files.read(part));
        }
        return bytes.toByteArray();
    }

    /** Empty if the source can't be read, which its fetch then reports. */
    private Optional<StoreAddress> addressIn(ByteString sealed) {
        try {
            return Optional.of(Places.addressOf(sourceIn(sealed).getPlace()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private EarlySource sourceIn(ByteString sealed) throws IOException {
        return EarlySource.parseFrom(secret.open(SealedFileRestore::sealOf, sealed.toByteArray())
                .orElseThrow(() -> new IOException(
                        "the restore was made with another --cluster-secret. Give that as --old-cluster-secret")));
    }

    private BackupFiles open(ByteString sealed) throws IOException {
        EarlySource source = sourceIn(sealed);
        return sources.computeIfAbsent(
                sealed,
                _ -> new BackupFiles(
                        setup.open().apply(Places.addressOf(source.getPlace())),
                        new ClusterSecret(
                                source.getSecrets(0), source.getSecretsList().subList(1, source.getSecretsCount()))));
    }
}
