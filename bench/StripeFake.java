import larkspur.adapter.FakeStripe;
import larkspur.adapter.Postgres;

/** Runs the tests' fake of Stripe and a new PostgreSQL for {@code bench/stripe-adapter}, until its input ends. Prints their URLs. */
void main() throws Exception {
    try (FakeStripe stripe = new FakeStripe();
            Postgres postgres = new Postgres()) {
        IO.println(stripe.url() + " " + postgres.createDatabase());
        System.in.readAllBytes();
    }
}
