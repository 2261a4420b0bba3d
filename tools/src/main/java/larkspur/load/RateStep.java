package larkspur.load;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A change of rate, so long after the start. */
public record RateStep(Duration at, double rate) {
    /** Reads {@code 1m=25k}. */
    static final class Converter implements ITypeConverter<RateStep> {
        @Override
        public RateStep convert(String typed) {
            String[] sides = typed.split("=", -1);
            if (sides.length != 2) {
                throw new TypeConversionException("'" + typed + "' is not a time and a rate, like 1m=25k");
            }
            return new RateStep(new DurationConverter().convert(sides[0]), new RateConverter().convert(sides[1]));
        }
    }
}
