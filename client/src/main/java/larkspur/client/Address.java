package larkspur.client;

import org.jspecify.annotations.Nullable;

/** Where an order goes. The country is an ISO 3166-1 alpha-2 code, such as {@code US}. */
public record Address(
        String name,
        String line1,
        @Nullable String line2,
        String city,
        @Nullable String region,
        @Nullable String postalCode,
        String country,
        @Nullable String phone,
        @Nullable String email) {
    public Address(
            String name,
            String line1,
            @Nullable String line2,
            String city,
            @Nullable String region,
            @Nullable String postalCode,
            String country) {
        this(name, line1, line2, city, region, postalCode, country, null, null);
    }

    /** An address without a second line or a region. */
    public static Address of(String name, String line1, String city, @Nullable String postalCode, String country) {
        return new Address(name, line1, null, city, null, postalCode, country);
    }

    public Address withContact(@Nullable String phoneNumber, @Nullable String emailAddress) {
        return new Address(name, line1, line2, city, region, postalCode, country, phoneNumber, emailAddress);
    }
}
