package larkspur.api;

/** Who may use a route. */
enum Access {
    ANYONE,
    /** Either key, or a token for the customer that the path names. */
    KEY_OR_TOKEN,
    EITHER_KEY,
    STOREFRONT,
    OPERATOR
}
