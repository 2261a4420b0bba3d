package larkspur.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.v1.Step;
import larkspur.spi.Message;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/** A service's part of the choreography: what it does on each event that it reacts to. */
public final class Reactions {
    /** By type. */
    private final List<@Nullable BiConsumer<OrderWork, OrderEvent>> handlers = new ArrayList<>();

    public <E extends OrderEvent> void on(Class<E> event, BiConsumer<OrderWork, E> handler) {
        on(Events.typeOf(event), event, handler);
    }

    public void onReplayOf(Step step, BiConsumer<OrderWork, Replayed> handler) {
        on(Steps.replayedKind(step).getNumber(), Replayed.class, handler);
    }

    private <E extends OrderEvent> void on(int type, Class<E> event, BiConsumer<OrderWork, E> handler) {
        while (handlers.size() <= type) {
            handlers.add(null);
        }
        handlers.set(type, (work, opened) -> handler.accept(work, event.cast(opened)));
    }

    public Set<Integer> types() {
        return IntStream.range(0, handlers.size())
                .filter(type -> handlers.get(type) != null)
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
    }

    public void handle(Transaction tx, Message message) {
        if (message.type() == EventFormat.RETIRED_TYPE) {
            return;
        }
        OrderEvent event = Events.open(message);
        Objects.requireNonNull(handlers.get(message.type()), "no reaction to this event")
                .accept(OrderWork.on(tx, message), event);
    }
}
