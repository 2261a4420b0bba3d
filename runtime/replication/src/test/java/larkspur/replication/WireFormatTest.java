package larkspur.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import larkspur.replication.v1.Answer;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Raft;
import org.junit.jupiter.api.Test;

class WireFormatTest {
    private static Envelope.Builder envelope() {
        return Envelope.newBuilder().setVersion(GroupCommit.WIRE_VERSION).setStore("s-0");
    }

    @Test
    void anAppendKeepsItsBytes() {
        Raft.Append.Builder append = Raft.Append.newBuilder()
                .setEcho(RaftMessages.echo(1, 2))
                .setPrevious(Positions.write(3, 4))
                .addEntries(Raft.Entry.newBuilder().setTerm(5).setEffects(ByteString.fromHex("01")))
                .setCommitIndex(4)
                .setOldest(true);
        Raft.Builder raft =
                Raft.newBuilder().setTicket(9).setTerm(5).setCanLead(true).setAppend(append);
        assertThat(envelope().setRaft(raft).build().toByteString())
                .isEqualTo(ByteString.fromHex("0802" + "1203732d30" + "1a26" + "090900000000000000" + "1005" + "1801"
                        + "2217" + "0a0408011002" + "120408031004" + "1a050805120101" + "2004" + "2801"));
    }

    @Test
    void anAnswerKeepsItsBytes() {
        Answer.Builder answer =
                Answer.newBuilder().setLife(1).setTicket(9).setTerm(5).setLast(Positions.write(3, 4));
        assertThat(envelope().setAnswer(answer).build().toByteString())
                .isEqualTo(ByteString.fromHex("0802" + "1203732d30" + "2a1a" + "090100000000000000"
                        + "110900000000000000" + "1805" + "220408031004"));
    }
}
