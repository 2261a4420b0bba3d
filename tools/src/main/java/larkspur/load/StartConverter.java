package larkspur.load;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A moment as `date` prints it: in RFC 3339, or in seconds since 1970. It must name its zone, since machines differ. */
final class StartConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String typed) {
        String text = typed.strip();
        try {
            return text.matches("@?\\d{1,10}")
                    ? Instant.ofEpochSecond(Long.parseLong(text.replace("@", "")))
                    : OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException _) {
            throw new TypeConversionException(
                    "'" + typed + "' is not a time like 2027-01-05T09:30:00Z, or seconds since 1970");
        }
    }
}
