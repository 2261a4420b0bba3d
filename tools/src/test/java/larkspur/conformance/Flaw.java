package larkspur.conformance;

/** A mistake that {@link FlawedAdapter} can make, the rule that must find it, and words that the report must have. */
enum Flaw {
    NO_HEALTH_CHECK_OF_LOOK_UPS(Rule.HEALTH, "GET /v1/lookup needs 200"),
    LIST_NEEDS_NO_KEY(Rule.CREDENTIAL, "/v1/calls with no key"),
    ANY_KEY_WILL_DO(Rule.CREDENTIAL, "a wrong key needs 401"),
    CHECKS_FENCE_SHUTS_OUT_OLD_NODES(Rule.EARLIER_RELEASES, "must be served"),
    SERVES_OLD_NODES_FOR_EVER(Rule.EARLIER_RELEASES, "needs 400"),
    LOOK_UP_IS_NEWEST_FIRST(Rule.UNDOS, "a look-up gives"),
    EXPIRY_IN_SECONDS(Rule.HOLDS, "RFC 3339"),
    CAPTURES_A_VOIDED_HOLD(Rule.CAPTURES, "a capture of a voided hold"),
    REFUNDS_A_HOLD(Rule.REFUNDS, "uncharged order"),
    IGNORES_EXECUTE_BEFORE(Rule.EXECUTE_BEFORE, "after its Execute-Before"),
    DEADLINE_LEAVES_THE_KEY_OPEN(Rule.EXECUTE_BEFORE, "whose key is closed"),
    DECLARES_BATCHES_AND_SERVES_NONE(Rule.BATCHES, "POST /v1/batch needs 200"),
    NUMBERS_A_BATCHS_ANSWERS_WRONGLY(Rule.BATCHES, "a closed key needs blocked"),
    DECLARES_NO_GUARD(Rule.DECLARATION, "does not declare [last_guard]"),
    DRAWS_A_NEW_ID_EACH_TIME(Rule.DECLARATION, "must be in every answer"),
    SHIPS_WITH_THE_BOOKING(Rule.DISPATCH, "a booking with dispatch_to needs"),
    LOOK_UP_HIDES_THE_WAIT(Rule.DISPATCH, "a recovery never sends it"),
    DISPATCHES_WHAT_WAS_UNBOOKED(Rule.DISPATCH, "a dispatch after an unbook"),
    EVERY_BOOKING_WAITS(Rule.IMMEDIATE_BOOKINGS, "must await nothing"),
    BLOCKS_NO_DUPLICATE(Rule.DUPLICATES, "needs the result 'blocked'"),
    BOOKS_RELEASED_GOODS(Rule.RELEASED_GOODS, "needs the result 'blocked'"),
    IGNORES_ANSWERED(Rule.LOST_ROWS, "412"),
    CUTS_MEMOS_SHORT(Rule.MEMOS, "lost or changed"),
    DROPS_THE_REASON(Rule.NOTES, "with its reason"),
    EXECUTES_A_REPEAT(Rule.REPEATS, "a copy of it got"),
    EVERY_REFUSAL_SAYS_NOT_EXECUTED(Rule.REFUSALS, "has executed"),
    CLOSES_ONLY_KNOWN_KEYS(Rule.CLOSED_KEYS, "needs the result 'blocked'"),
    UNDO_LEAVES_THE_KEY_OPEN(Rule.OVERTAKING_UNDOS, "needs the result 'blocked'"),
    HIDES_UNANSWERED_CALLS(Rule.UNANSWERED, "belongs in 'unanswered'"),
    RUNNING_CALL_OUTLIVES_ITS_CLOSING(Rule.LOST_ANSWERS, "whose key is closed"),
    CLOSED_CAPTURE_STILL_CHARGES(Rule.LOST_ANSWERS, "a void after capture"),
    CLOSING_CANCELS_AN_ANSWERED_HOLD(Rule.LOST_ANSWERS, "which a look-up says has executed"),
    LOSER_OF_A_RACE_ANSWERS_ITS_VERDICT(Rule.RACING_LOOK_UPS, "gave no verdict"),
    IGNORES_REPLACES(Rule.INSTALLING, "replaces only others"),
    IGNORES_UP_TO(Rule.INSTALLING, "below a stored position"),
    LATEST_POSITION_COUNTS_AS_HIGHEST(Rule.INSTALLING, "the highest position"),
    REFUSES_A_REPEATED_FENCE(Rule.INSTALLING, "a repeated fence"),
    LOOK_UPS_SKIP_THE_FENCE(Rule.OLD_CALLERS, "closes a key under an old fence"),
    SERVES_UNKNOWN_CALLERS(Rule.OLD_CALLERS, "a caller with no fence"),
    CALL_TAKES_NO_LOCK(Rule.RACING_CALLS, "one needs 200 and the other 412"),
    FENCE_TAKES_NO_LOCK(Rule.RACING_FENCES, "replace the same one"),
    LATEST_RENEWAL_COUNTS_AS_HIGHEST(Rule.LEASE_POSITIONS, "as previous and highest"),
    ANY_FENCE_RENEWS_A_LEASE(Rule.LEASE_POSITIONS, "GET /v1/fences needs the fence"),
    IDLE_RENEWAL_GETS_NO_NUMBER(Rule.LEASE_NUMBERS, "a number above the earlier"),
    DROPS_THE_DIGEST(Rule.ROWS, "client_key_digest"),
    STORES_NO_LOOK_UPS(Rule.ROWS, "leaves out a look-up"),
    LISTS_THE_POSITION_AFTER_TOO(Rule.ROWS, "only the position"),
    IGNORES_THE_REASON_ASKED_FOR(Rule.ERASURES, "must list only"),
    CAPTURES_ONLY_WHOLE_HOLDS(Rule.AMENDMENTS, "a capture of less than its hold"),
    CURSOR_IS_A_POSITION(Rule.PAGES, "leave out 500 of 600"),
    ONE_PAGE_HAS_EVERYTHING(Rule.PAGES, "262144");

    final Rule rule;
    final String words;

    Flaw(Rule rule, String words) {
        this.rule = rule;
        this.words = words;
    }
}
