package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import larkspur.archive.Archive;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.Intakes;
import larkspur.archive.Sizes;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreThreads;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.MemoryBudget;
import larkspur.platform.PeriodicJobs;
import larkspur.platform.ShardMap;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveStartTest {
    /** A mount may hang for good, so only the archive's own threads may touch it. */
    @Test
    void anOldFolderIsClosedToOtherUsersOnAWritersThread(@TempDir Path root) throws IOException {
        Path old = Files.createDirectory(root.resolve("0123456789abcdef"));
        Files.setPosixFilePermissions(old, PosixFilePermissions.fromString("rwxr-xr-x"));
        Simulation simulation = new Simulation(1);
        List<Runnable> writes = new ArrayList<>();

        var archive = start(simulation, writes::add);
        archive.follow(
                new ArchiveSettings(StoreAddress.ofFolder(root.toString()), Duration.ofDays(1), true),
                StoreAddress.NONE);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(old)))
                .isEqualTo("rwxr-xr-x");

        writes.forEach(Runnable::run);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(old)))
                .isEqualTo("rwx------");
    }

    @Test
    void aLookAtAFolderThatHangsIsGivenUp() {
        CompletableFuture<Optional<Path>> deadMount = new CompletableFuture<>();

        assertThat(StoreFlags.unlessItHangs(deadMount::join)).isEmpty();

        deadMount.complete(Optional.empty());
    }

    @Test
    void anOrderThatNoReplyCanBeMadeFromCostsOnlyItsRequest() {
        Request.Builder list = Request.newBuilder();
        list.getListBuilder().setCustomer("alice").setLimit(10);
        Reply.Builder partial = Reply.newBuilder();
        partial.getOrdersBuilder().addOrdersBuilder().setCustomer("alice").setId("no id");
        List<Reply> replies = new ArrayList<>();

        start(new Simulation(1), _ -> {}).complete(0, list.build(), partial.build(), replies::add);

        assertThat(replies).extracting(Reply::getRefusal).containsExactly(Refusal.ARCHIVE_UNAVAILABLE);
    }

    private static Archive start(Simulation simulation, StoreThreads writes) {
        return new Archive(
                simulation.loop(),
                new PeriodicJobs(simulation.loop()),
                simulation.start(0).network(),
                simulation.newRandom(),
                new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES),
                new Silent(),
                new Archive.Setup(StoreAddress::open, Sizes.PRODUCTION, writes, _ -> {}),
                _ -> {
                    throw new AssertionError("there is no backup");
                },
                PrivacySettings.DEFAULT::eraseWithin);
    }

    /** Shards that never answer. */
    private static final class Silent implements Intakes {
        @Override
        public int timelineOf(int shard) {
            return 0;
        }

        @Override
        public Optional<String> lineageOf(int shard) {
            return Optional.empty();
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public ShardMap shardMap() {
            return ShardMap.unsplit(shards());
        }

        @Override
        public int shards() {
            return 1;
        }

        @Override
        public boolean leads(int shard) {
            return false;
        }

        @Override
        public List<Integer> nodesOf(int shard) {
            return List.of(0);
        }

        @Override
        public boolean isAlone() {
            return false;
        }

        @Override
        public boolean isPressed(int shard) {
            return false;
        }

        @Override
        public int clusterVersion() {
            return 0;
        }

        @Override
        public void refreshSettings(Consumer<Boolean> then) {}

        @Override
        public void ask(int shard, ArchiveRequest.Builder archiveRequest, Consumer<Optional<Reply>> then) {}
    }
}
