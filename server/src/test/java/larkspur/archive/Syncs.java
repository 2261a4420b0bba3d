package larkspur.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Reads the real syncs from the JVM's flight recorder. */
public final class Syncs {
    private Syncs() {}

    /** The files and folders that any thread has synced while the task ran. */
    public static synchronized List<Path> syncedBy(StoreWorker.Task task, Path scratch) throws IOException {
        Path events = scratch.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            task.run();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.hasField("path"))
                .map(event -> Path.of(String.valueOf(event.getString("path"))))
                .toList();
    }
}
