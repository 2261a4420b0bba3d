package larkspur.simulation;

import static larkspur.simulation.AbilitiesTest.change;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.api.Topology;
import larkspur.backup.Restore;
import org.junit.jupiter.api.Test;

/** A restore takes the cluster version of its time, and the latest settings. */
class SettingsBeforeARaiseTest {
    @Test
    void aSettingOfALaterVersionBlocksNoChange() {
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 3), AbilitiesTest.AT_VERSION_5, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            Restore.Choice beforeTheRaise = BackupTest.before(shop, Restore.DamageHandler.REFUSE);
            shop.idle(5);
            assertThat(change(shop, "waiting_limit", "1000")).asString().contains("needs cluster version 6");
            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
            assertThat(change(shop, "waiting_limit", "1000")).isEqualTo(new Topology.Done());
            shop.idle(5);

            BackupTest.restore(shop, beforeTheRaise);

            assertThat(shop.get("/v1/settings").get("cluster_version").asInt()).isEqualTo(5);
            assertThat(shop.get("/v1/settings").get("waiting_limit").asInt()).isEqualTo(1000);
            assertThat(change(shop, "key_window", "9h")).isEqualTo(new Topology.Done());
            assertThat(change(shop, "cluster_version", "6")).isEqualTo(new Topology.Done());
        });
    }
}
