package larkspur.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import larkspur.load.v1.Contents.Address;

/** Made-up names and addresses, varied in length, script and shape so that they cost what real ones do to parse and store. */
final class Addresses {
    private static final List<String> GIVEN = words("""
            Olivia Liam Emma Noah Ava Mateo Sofía Ethan Mia Lucas Amara José Zoë Wei Priya Aarav Fatima Omar Chloé Jürgen
            Hannah Diego Isabella Jamal Keisha Yuki Min-jun Nguyễn Anna Piotr Siobhán Björn Grace Henry Layla Samuel Nora Ravi
            Mary-Kate Alexander Elizabeth Tom Jo Christopher Aaliyah Dmitri Ingrid Kwame Lucía Tariq 美咲 Мария""");
    private static final List<String> STEMS = words("""
            Ash Black Brad Brook Cald Carr Clay Dal Dun East Elm Fair Fern Gar Glen Gold Green Hal Hart Haw High Holm Kings
            Lang Lind Mar Mill Mont New North Oak O'Con Pem Red Rich Rock Rose Sand Shel South Spring Stan Stone Thorn Wake
            Wal West White Wil Win Wood Mül Gonz Kowal Naka Pat Okon Lef McAl Van""");
    private static final List<String> FAMILY_ENDINGS =
            words("son er ley man well ez ski mura el kwo èvre ister berg ton s worth ini ova sen ard");
    private static final List<String> PLACE_ENDINGS =
            words("field ton ville ford wood dale burg port view bury haven mont ridge brook land side");
    private static final List<String> STREET_KINDS =
            words("Street St Avenue Ave Road Rd Lane Drive Boulevard Court Way Place Terrace");
    private static final List<String> UNITS = words("Apt Unit Suite Floor");
    private static final List<String> STATES =
            words("CA TX FL NY PA IL OH GA NC MI NJ VA WA AZ TN MA IN MO MD WI CO MN OR");
    private static final List<String> ABROAD = words("DE FR ES IT MX FI");

    private Addresses() {}

    /** A customer always has the same address. */
    static Address.Builder of(String customer) {
        RandomGenerator random = new SplittableRandom(customer.hashCode());
        Address.Builder address = Address.newBuilder()
                .setName(any(GIVEN, random) + " " + any(STEMS, random) + any(FAMILY_ENDINGS, random))
                .setLine1(random.nextInt(1, 20 << random.nextInt(10)) + " " + place(random) + " "
                        + any(STREET_KINDS, random))
                .setCity(place(random))
                .setPostalCode(Integer.toString(random.nextInt(10_000, 100_000)));
        if (random.nextInt(4) == 0) {
            address.setLine2(any(UNITS, random) + " " + random.nextInt(1, 400));
        }
        return random.nextInt(8) == 0
                ? address.setCountry(any(ABROAD, random))
                : address.setCountry("US").setRegion(any(STATES, random));
    }

    private static String place(RandomGenerator random) {
        return any(STEMS, random) + any(PLACE_ENDINGS, random);
    }

    private static String any(List<String> words, RandomGenerator random) {
        return words.get(random.nextInt(words.size()));
    }

    private static List<String> words(String text) {
        return List.of(text.split("\\s+", -1));
    }
}
