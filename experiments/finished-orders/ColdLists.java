package larkspur.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fills a store, drops its files from the page cache, and times lists. Arguments: an empty folder, and the number of orders. */
final class ColdLists {
    private static final int ORDERS_IN_CHECKPOINT = 37_000;
    private static final int LISTS = 2000;

    public static void main(String[] args) throws Exception {
        int orders = Integer.parseInt(args[1]);
        SaleOrders sale = new SaleOrders();
        try (FileDisk disk = new FileDisk(Path.of(args[0]));
                Database database = new SortedEngine(disk, Runnable::run).open("rows", () -> {})) {
            for (int first = 0; first < orders; first += ORDERS_IN_CHECKPOINT) {
                database.write(
                        IntStream.range(first, Math.min(orders, first + ORDERS_IN_CHECKPOINT))
                                .boxed()
                                .flatMap(order -> Stream.of(
                                        new Effect(Effect.Kind.INSERT, sale.idempotencyKey(order), sale.value(14, 4)),
                                        new Effect(Effect.Kind.INSERT, sale.orderKey(order), sale.value(120, 80))))
                                .sorted(Comparator.comparing(Effect::key)),
                        new Position(1, first + 1));
            }
            Thread.sleep(5000);
            for (int round = 1; round <= 20; round++) {
                time(database, sale, orders + round * LISTS, round == 20 ? "cached" : null);
            }
            for (File file : new File(args[0], "rows").listFiles()) {
                new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().waitFor();
            }
            time(database, sale, orders + 30 * LISTS, "not cached");
        }
    }

    /** The customers are those of the orders that would come next. */
    private static void time(Database database, SaleOrders sale, int firstOrder, String label) {
        long[] micros = new long[LISTS];
        for (int list = 0; list < LISTS; list++) {
            Key from = sale.listStart(firstOrder + list);
            byte[] to = from.bytes().clone();
            to[to.length - 1]++;
            long began = System.nanoTime();
            try (Cursor cursor = database.cursor(from, new Key(to))) {
                int rows = 0;
                for (Key key = cursor.seek(from); key != null && rows++ < SaleOrders.PAGE; key = cursor.next()) {
                    cursor.value();
                }
            }
            micros[list] = (System.nanoTime() - began) / 1000;
        }
        Arrays.sort(micros);
        if (label != null) {
            System.out.printf("%s, us a list: mean %d, p99 %d, worst %d%n", label, Arrays.stream(micros).sum() / LISTS, micros[LISTS * 99 / 100], micros[LISTS - 1]);
        }
    }
}
