package larkspur.node;

import java.time.Duration;
import larkspur.platform.Durations;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time for which data is kept. Whoever writes 7 or 6M there may mean days or months, and seconds or minutes would delete the data. */
public final class Retention implements ITypeConverter<Duration> {
    static final String NEEDS_UNIT = "needs a clear unit, as in 90s, 6min, 12h or 180d";

    @Override
    public Duration convert(String typed) {
        try {
            Checks.require(!Durations.lacksClearUnit(typed), "'%s' %s", typed, NEEDS_UNIT);
            return Durations.parse(typed);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
