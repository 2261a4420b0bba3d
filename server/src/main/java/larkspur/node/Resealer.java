package larkspur.node;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import larkspur.directory.Directory;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.platform.Loop;

/** After a change of the cluster's secret, stores the same values under the new one. The settings' number keeps it from undoing a change. */
final class Resealer {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final InstantSource clock;
    private final Directory directory;
    private final SettingCodec codec;
    private boolean busy;

    Resealer(Loop loop, InstantSource clock, Directory directory, SettingCodec codec) {
        this.loop = loop;
        this.clock = clock;
        this.directory = directory;
        this.codec = codec;
    }

    void advance() {
        Settings row = directory.clusterMap().settings();
        Map<String, Setting> resealed = codec.resealed(row);
        if (busy || resealed.isEmpty()) {
            return;
        }
        busy = true;
        directory.submit(
                Command.newBuilder()
                        .setChangeSettings(ChangeSettings.newBuilder()
                                .setNumber(row.getNumber())
                                .setAtMillis(clock.millis())
                                .putAllByName(resealed)),
                _ -> loop.schedule(PAUSE, () -> {
                    busy = false;
                    advance();
                }));
    }
}
