package larkspur.storage;

import static larkspur.storage.Fixtures.effect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.platform.StorageFailure;
import larkspur.storage.Effect.Kind;
import org.junit.jupiter.api.Test;

class EffectsTest {
    @Test
    void entriesKeepTheirBytes() {
        List<Effect> effects = List.of(
                effect(Kind.INSERT, "a1", "x"),
                effect(Kind.PUT, "a2", ""),
                effect(Kind.DELETE, "a3", ""),
                effect(Kind.DELETE_RANGE, "a4", "a9"));
        ByteString golden = ByteString.fromHex("01" + "010261310178" + "0202613200" + "0302613300" + "04026134026139");
        assertThat(Effects.encode(effects)).isEqualTo(golden);
        assertThat(Effects.decode(golden)).isEqualTo(effects);
    }

    @Test
    void aSolePutIsToldFromEveryOtherEntry() {
        Effect put = effect(Kind.PUT, "\0", "members");
        assertThat(Effects.soleValue(Effects.putOf(put.key(), put.value()), put.key()))
                .isEqualTo(put.value());
        assertThat(Effects.soleValue(ByteString.EMPTY, put.key())).isNull();
        for (List<Effect> other : List.of(
                List.of(put, put),
                List.of(effect(Kind.PUT, "a", "members")),
                List.of(effect(Kind.PUT, "\0a", "members")),
                List.of(effect(Kind.DELETE, "\0", "")))) {
            assertThat(Effects.soleValue(Effects.encode(other), put.key())).isNull();
        }
    }

    @Test
    void refusesWhatItDoesNotKnow() {
        assertThatThrownBy(() -> Effects.decode(ByteString.fromHex("02")))
                .isInstanceOf(StorageFailure.class)
                .hasMessageContaining("log entry of format version 2");
        assertThatThrownBy(() -> Effects.decode(ByteString.fromHex("0109016100")))
                .isInstanceOf(StorageFailure.class)
                .hasMessageContaining("unknown kind 9");
        assertThatThrownBy(() -> Effects.decode(ByteString.fromHex("01020161056162")))
                .isInstanceOf(StorageFailure.class)
                .hasMessageContaining("ends in the middle");
    }
}
