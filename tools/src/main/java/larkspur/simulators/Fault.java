package larkspur.simulators;

/** A way for a call to go wrong. tests/README.md says what each does. */
enum Fault {
    REFUSE,
    HANG,
    RESET,
    LOSE_REPLY,
    LATE,
    SAVED_ERROR,
    GARBAGE,
    SLOW;

    @Override
    public String toString() {
        return Json.word(this);
    }
}
