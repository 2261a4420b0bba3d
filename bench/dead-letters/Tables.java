import org.rocksdb.*;

/**
 * Prints one line of JSON on a node's last checkpoints: for each table, summed over its stores, the live rows, their bytes, and
 * the bytes of the files that hold its range, dead rows included. Orders are too many to count. The node may be running.
 */
void main(String[] dataDir) throws Exception {
    RocksDB.loadLibrary();
    Map<Character, long[]> tables = new TreeMap<>();
    for (File store : new File(dataDir[0], "stores").listFiles()) {
        try (RocksDB db = RocksDB.openReadOnly(store + "/rows");
                RocksIterator rows = db.newIterator()) {
            for (int first = 1; first < 255; first++) {
                // As larkspur.saga.transactions.TableByte lays them out.
                char name = "BCFHINOPTabcdefghijklmnopqrstuvwxyz".charAt((first - 1) % 35);
                long[] sums = tables.computeIfAbsent(name, _ -> new long[3]);
                byte[] start = {(byte) first};
                for (rows.seek(start); name != 'o' && rows.isValid() && rows.key()[0] == start[0]; rows.next()) {
                    sums[0]++;
                    sums[1] += rows.key().length + rows.value().length;
                }
                Range range = new Range(new Slice(start), new Slice(new byte[] {(byte) (first + 1)}));
                sums[2] += db.getApproximateSizes(List.of(range), SizeApproximationFlag.INCLUDE_FILES)[0];
            }
        }
    }
    IO.println(tables.entrySet().stream()
            .filter(table -> table.getValue()[0] + table.getValue()[2] > 0)
            .map(table -> "\"%s\":{\"rows\":%d,\"bytes\":%d,\"disk\":%d}"
                    .formatted(table.getKey(), table.getValue()[0], table.getValue()[1], table.getValue()[2]))
            .collect(Collectors.joining(",", "{", "}")));
}
