package larkspur.api;

/** Who may use a route. */
enum Access {
    ANYONE,
    EITHER_KEY,
    STOREFRONT,
    OPERATOR
}
