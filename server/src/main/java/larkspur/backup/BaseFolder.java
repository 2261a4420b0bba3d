package larkspur.backup;

import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import larkspur.backup.v1.BaseManifest;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainEnd;

/** A copy of a group's rows: the parts of its files, and then a manifest. All its methods that can fail block. */
record BaseFolder(BackupFiles files, String path) {
    static BaseFolder of(GroupFolder group, BaseRef base) {
        return new BaseFolder(
                group.files(),
                String.format(
                        Locale.ROOT,
                        "%s/bases/%012d-%016x",
                        group.chain(base.getChain()).path(),
                        base.getFirstSegment(),
                        base.getId()));
    }

    void writePart(int number, byte[] bytes) throws IOException {
        files.writeDense(partPath(number), bytes);
    }

    byte[] readPart(int number) throws IOException {
        return files.read(partPath(number));
    }

    /**
     * Reads parts in a circle until it has read all, or that many bytes, and mends those with one bad copy. It throws if both are bad.
     *
     * @return the part to go on from
     */
    int check(int from, long enoughBytes) throws IOException {
        int parts = mendManifest().getFilesList().stream()
                .mapToInt(BaseManifest.File::getParts)
                .sum();
        int next = from;
        long bytes = 0;
        for (int read = 0; read < parts && bytes < enoughBytes; read++) {
            next %= parts;
            bytes += files.mend(partPath(next++)).length;
        }
        return next;
    }

    void writeManifest(BaseManifest manifest) throws IOException {
        files.write(path + "/manifest", manifest.toByteArray());
    }

    BaseManifest readManifest() throws IOException {
        return BaseManifest.parseFrom(files.read(path + "/manifest"));
    }

    Optional<BaseRef> finished() throws IOException {
        try {
            return Optional.of(readManifest().getBase());
        } catch (DamagedBackup _) {
            return Optional.empty();
        }
    }

    /** The node that finished the base may have died before it had written the manifest's second copy, or made either durable. */
    BaseManifest mendManifest() throws IOException {
        return BaseManifest.parseFrom(files.mend(path + "/manifest"));
    }

    void writeEnd(ChainEnd end) throws IOException {
        files.write(path + "/end/note", end.toByteArray());
    }

    /** Deletes what failed writes of that have left. */
    void cancelWritesOfEnd() throws IOException {
        files.store().cancelUploads(path + "/end");
    }

    ChainEnd readEnd() throws IOException {
        return ChainEnd.parseFrom(files.read(path + "/end/note"));
    }

    void delete() throws IOException {
        files.store().cancelUploads(path);
        files.store().delete(files.store().list(path));
    }

    private String partPath(int number) {
        return path + "/part-" + number;
    }
}
