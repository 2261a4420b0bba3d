package larkspur.transport;

/** A queue that an item can leave from anywhere. Each item holds its own link, so nothing is hashed or searched. */
final class Chain<T> {
    /** An item's place in at most one chain. */
    static final class Link<T> {
        private final T item;
        private Link<T> previous = this;
        private Link<T> next = this;

        Link(T item) {
            this.item = item;
        }

        /** Does nothing if it is in no chain. */
        void remove() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
        }
    }

    @SuppressWarnings("NullAway") // The ends meet in a link whose item nobody reads.
    private final Link<T> ends = new Link<>(null);

    void add(Link<T> link) {
        link.previous = ends.previous;
        link.next = ends;
        ends.previous.next = link;
        ends.previous = link;
    }

    boolean isEmpty() {
        return ends.next.equals(ends);
    }

    T first() {
        return ends.next.item;
    }

    T removeFirst() {
        T first = first();
        ends.next.remove();
        return first;
    }
}
