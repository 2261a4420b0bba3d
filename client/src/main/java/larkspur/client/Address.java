package larkspur.client;

import org.jspecify.annotations.Nullable;

/** Where an order goes. The country is an ISO 3166-1 alpha-2 code, such as {@code US}. */
public record Address(
        String name,
        String line1,
        @Nullable String line2,
        String city,
        @Nullable String region,
        String postalCode,
        String country) {

    /** An address without a second line or a region. */
    public static Address of(String name, String line1, String city, String postalCode, String country) {
        return new Address(name, line1, null, city, null, postalCode, country);
    }
}
