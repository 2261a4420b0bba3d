package larkspur.engine.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list whose elements hold their own links, so that adding and removing one allocates and looks up nothing. */
final class IntrusiveList<E extends IntrusiveList.Element<E>> {
    /** Is in one list at most. */
    abstract static class Element<E> {
        @Nullable
        E previous;

        @Nullable
        E next;
    }

    private @Nullable E first;
    private @Nullable E last;

    boolean isEmpty() {
        return first == null;
    }

    @Nullable
    E first() {
        return first;
    }

    void addLast(E element) {
        element.previous = last;
        if (last == null) {
            first = element;
        } else {
            last.next = element;
        }
        last = element;
    }

    /** The element must be in this list. */
    void remove(E element) {
        if (element.previous == null) {
            first = element.next;
        } else {
            element.previous.next = element.next;
        }
        if (element.next == null) {
            last = element.previous;
        } else {
            element.next.previous = element.previous;
        }
        element.previous = null;
        element.next = null;
    }

    List<E> toList() {
        List<E> copy = new ArrayList<>();
        for (E element = first; element != null; element = element.next) {
            copy.add(element);
        }
        return copy;
    }
}
