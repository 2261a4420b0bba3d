import net.jpountz.lz4.LZ4Factory;

/** What LZ4 would save on the entries in a node's log, one by one and a sync's worth together. The argument is a segment. */
void main(String[] arguments) throws IOException {
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(Path.of(arguments[0])));
    List<byte[]> entries = new ArrayList<>();
    List<byte[]> syncs = new ArrayList<>();
    for (int at = 0; at < log.limit() && log.getLong(at + 8) == log.getLong(8); ) {
        int length = log.getInt(at + 4);
        ByteBuffer frame = log.slice(at, length).position(at == 0 ? 21 : 17);
        ByteArrayOutputStream together = new ByteArrayOutputStream();
        while (frame.hasRemaining()) {
            frame.position(frame.position() + 1 + frame.get(frame.position()));
            byte kind = frame.get();
            frame.position(frame.position() + (kind == 1 ? 8 : kind == 2 ? 24 : 12));
            if (kind == 2) {
                entries.add(new byte[frame.getInt()]);
                frame.get(entries.getLast());
                together.writeBytes(entries.getLast());
            }
        }
        syncs.add(together.toByteArray());
        at += Math.ceilDiv(length, 512) * 512;
    }
    measure("each entry", entries);
    measure("entries of 1 KiB or more", entries.stream().filter(entry -> entry.length >= 1024).toList());
    measure("each sync", syncs);
}

void measure(String name, List<byte[]> blocks) {
    LZ4Factory lz4 = LZ4Factory.nativeInstance();
    var thread = java.lang.management.ManagementFactory.getThreadMXBean();
    byte[] back = new byte[64 << 20];
    long raw = blocks.stream().mapToLong(block -> block.length).sum();
    for (int round = 0; round < 4; round++) {
        long began = thread.getCurrentThreadCpuTime();
        List<byte[]> packed = blocks.stream().map(lz4.fastCompressor()::compress).toList();
        long between = thread.getCurrentThreadCpuTime();
        packed.forEach(block -> lz4.safeDecompressor().decompress(block, back));
        long ended = thread.getCurrentThreadCpuTime();
        if (round > 0) {
            IO.println("%s: %d of %d bytes on average, %d%% left, %.1f ns a byte to pack and %.1f to unpack".formatted(
                    name, blocks.size(), raw / blocks.size(), 100 * packed.stream().mapToLong(block -> block.length).sum() / raw,
                    (between - began) / (double) raw, (ended - between) / (double) raw));
        }
    }
}
