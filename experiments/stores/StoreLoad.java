import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import larkspur.replication.DiskStores;
import larkspur.replication.Store;
import larkspur.replication.StoreId;
import larkspur.replication.Stores;
import larkspur.transport.NettyLoop;
import larkspur.transport.PeerNetwork;

/**
 * One of three nodes that run only stores, under writes shaped like orders. It prints a line every five seconds.
 * Usage: NODE FIRST_PORT FOLDER STORES ORDERS_A_SECOND_IN_EACH_STORE PRELOAD_MIB
 */
public class StoreLoad {
    static final SplittableRandom RANDOM = new SplittableRandom();
    static final List<Long> commitNanos = new ArrayList<>();
    static NettyLoop loop;
    static long orders;
    static long totalOrders;

    public static void main(String[] args) {
        int node = Integer.parseInt(args[0]);
        List<Integer> nodes = List.of(0, 1, 2);
        List<InetSocketAddress> addresses = nodes.stream()
                .map(each -> new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1]) + each))
                .toList();
        loop = new NettyLoop("loop");
        PeerNetwork network = new PeerNetwork(loop, node, addresses.get(node), addresses, "load", "an experiment's secret", null);
        loop.execute(() -> {
            Stores stores = new DiskStores(loop, loop.ticker(), network, node, Path.of(args[2]), RANDOM).stores();
            for (int shard = 0; shard < Integer.parseInt(args[3]); shard++) {
                List<Integer> ranks = List.of(shard % 3, (shard + 1) % 3, (shard + 2) % 3);
                stores.open(new StoreId("load", shard), ranks,
                        store -> new Shop(store, Integer.parseInt(args[4]), Long.parseLong(args[5]) << 20));
            }
            report(stores, cpuNanos());
        });
    }

    static long cpuNanos() {
        return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    }

    static void report(Stores stores, long lastCpu) {
        loop.schedule(Duration.ofSeconds(5), () -> {
            long cpu = cpuNanos();
            commitNanos.sort(null);
            int count = commitNanos.size();
            System.out.printf("%tT cpu %.1f%% orders/s %d total %d commit p50 %.1f p99 %.1f max %.1f ms ready %d%n",
                    System.currentTimeMillis(), (cpu - lastCpu) / 5e7, orders / 5, totalOrders,
                    count == 0 ? 0 : commitNanos.get(count / 2) / 1e6,
                    count == 0 ? 0 : commitNanos.get(count * 99 / 100) / 1e6,
                    count == 0 ? 0 : commitNanos.getLast() / 1e6,
                    stores.status().stream().filter(Stores.ReplicaStatus::ready).count());
            commitNanos.clear();
            orders = 0;
            report(stores, cpu);
        });
    }

    static ByteString key(char table, long id, int part) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(17).put((byte) table).putLong(id).putLong(part).array());
    }

    /** Random, so that compression hides nothing. */
    static ByteString value(int size) {
        byte[] bytes = new byte[size];
        RANDOM.nextBytes(bytes);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** An order makes 35 writes, 3 reads of absent keys and 0.3 scans, and leaves two rows of 214 bytes in all. */
    static final class Shop implements Store.Leader {
        record Open(long id, long placedNanos) {}

        final Store store;
        final int rate;
        final long startNanos = loop.nanoTime();
        final ArrayDeque<Open> open = new ArrayDeque<>();
        long preload;
        long placed;
        boolean deposed;

        Shop(Store store, int rate, long preload) {
            this.store = store;
            this.rate = rate;
            this.preload = preload;
            if (rate > 0) work();
        }

        void work() {
            if (deposed) return;
            long now = loop.nanoTime();
            for (; preload > 0 && store.uncommittedBytes() < 256 << 10; preload -= 1024) {
                store.insert(key('p', RANDOM.nextLong(), 0), value(1007));
                if (preload <= 1024) System.out.println("preloaded");
            }
            for (; placed < (now - startNanos) * rate / 1_000_000_000L; placed++) {
                if (store.uncommittedBytes() < 1 << 20) place(RANDOM.nextLong(), now);
            }
            while (!open.isEmpty() && now - open.peek().placedNanos > 1_000_000_000L) finish(open.remove().id);
            store.whenCommitted(() -> commitNanos.add(loop.nanoTime() - now));
            loop.schedule(Duration.ofMillis(5), this::work);
        }

        void place(long id, long now) {
            for (int part = 0; part < 3; part++) store.get(key('k', id, part));
            if (RANDOM.nextInt(10) < 3) store.scan(key('o', id, 0), key('o', id, -1), (_, _) -> true);
            store.insert(key('k', id, 0), value(30));
            store.insert(key('o', id, 0), value(300));
            for (int part = 0; part < 12; part++) store.insert(key('t', id, part), value(150));
            open.add(new Open(id, now));
        }

        void finish(long id) {
            for (int part = 0; part < 8; part++) store.put(key('t', id, part), value(150));
            for (int part = 0; part < 12; part++) store.delete(key('t', id, part));
            store.put(key('o', id, 0), value(150));
            orders++;
            totalOrders++;
        }

        public void sealing() {}

        public void deposed() {
            deposed = true;
        }
    }
}
