import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.TreeMap;
import larkspur.load.history.Blocks;
import larkspur.load.v1.Measure;
import larkspur.load.v1.StoredTally;
import org.HdrHistogram.Histogram;

/** Prints each kind of request with its median and p99 in ms, over a span of a load. Arguments: measures.bin, first second, end. */
final class Spans {
    static void main(String[] args) throws IOException {
        int first = Integer.parseInt(args[1]);
        int end = Integer.parseInt(args[2]);
        var tallies = new ArrayList<ByteString>();
        Blocks.read(Path.of(args[0]), Measure.parser(), measure -> {
            int second = measure.getSecond().getNumber();
            if (measure.hasSecond() && first <= second && second < end) {
                tallies.add(measure.getSecond().getTally());
            }
        });
        var micros = new TreeMap<String, Histogram>();
        for (ByteString tally : tallies) {
            StoredTally.parseFrom(tally).getLatenciesMap().forEach((kind, encoded) -> {
                Histogram second = Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded.toByteArray()), 0);
                micros.computeIfAbsent(kind, _ -> new Histogram(second.getNumberOfSignificantValueDigits()))
                        .add(second);
            });
        }
        micros.forEach((kind, all) ->
                IO.println(kind + " " + all.getValueAtPercentile(50) / 1e3 + " " + all.getValueAtPercentile(99) / 1e3));
    }
}
