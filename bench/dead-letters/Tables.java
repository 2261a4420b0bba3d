import com.google.protobuf.ByteString;
import larkspur.storage.*;

/**
 * Prints one line of JSON on a node's last checkpoints: for each table, summed over its stores, the live rows and their bytes.
 * Orders are too many to count. The node may be running, since this opens links to its files in a folder of its own.
 */
void main(String[] dataDir) throws Exception {
    Map<Character, long[]> tables = new TreeMap<>();
    Path scratch = Files.createTempDirectory(Path.of(dataDir[0]).toAbsolutePath().getParent(), "tables-");
    try (FileDisk disk = new FileDisk(scratch)) {
        for (File store : new File(dataDir[0], "stores").listFiles(File::isDirectory)) {
            Path links = Files.createDirectory(scratch.resolve("rows"));
            for (File file : new File(store, "rows").listFiles()) {
                Files.createLink(links.resolve(file.getName()), file.toPath());
            }
            try (Database database = new SortedEngine(disk, _ -> {}).open("rows", () -> {})) {
                count(database, tables);
            }
            disk.delete("rows");
        }
        disk.delete("");
    }
    IO.println(tables.entrySet().stream()
            .filter(table -> table.getValue()[0] > 0)
            .map(table -> "\"%s\":{\"rows\":%d,\"bytes\":%d}".formatted(table.getKey(), table.getValue()[0], table.getValue()[1]))
            .collect(Collectors.joining(",", "{", "}")));
}

void count(Database database, Map<Character, long[]> tables) {
    for (int first = 1; first < 255; first++) {
        // As larkspur.engine.transactions.TableByte lays them out.
        char name = "BCFHINOPTabcdefghijklmnopqrstuvwxyz".charAt((first - 1) % 35);
        long[] sums = tables.computeIfAbsent(name, _ -> new long[2]);
        try (Cursor rows = database.cursor(startOf(first), startOf(first + 1))) {
            for (Key key = rows.seek(startOf(first)); name != 'o' && key != null; key = rows.next()) {
                sums[0]++;
                sums[1] += key.toByteString().size() + rows.value().size();
            }
        }
    }
}

Key startOf(int table) {
    return Key.of(ByteString.copyFrom(new byte[] {(byte) table}));
}
