package larkspur.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The addresses that a server's name has now, and which of them to connect to next. */
final class Addresses {
    /** With the JVM's cache of one second, a name that moves is followed within about three. */
    private static final int LOOK_UP_EVERY_SECONDS = 2;

    /** May block. */
    interface Resolver {
        InetAddress[] resolve(String host) throws UnknownHostException;
    }

    private final NettyLoop loop;
    private final InetSocketAddress name;
    private final Resolver resolver;
    private final Duration second;
    private final Runnable lookedUp;
    private final List<Address> current = new ArrayList<>();
    private boolean lookingUp;
    private long staleAtNanos;

    Addresses(NettyLoop loop, InetSocketAddress name, Resolver resolver, Duration second, Runnable lookedUp) {
        this.loop = loop;
        this.name = name;
        this.resolver = resolver;
        this.second = second;
        this.lookedUp = lookedUp;
    }

    /** Looks the name up, off the loop, unless that was done just now. Returns whether a look-up is under way. */
    boolean refresh() {
        if (lookingUp || (!current.isEmpty() && loop.nanoTime() - staleAtNanos < 0)) {
            return lookingUp;
        }
        lookingUp = true;
        Thread.startVirtualThread(() -> {
            List<InetAddress> found = resolve();
            loop.execute(() -> adopt(found));
        });
        return true;
    }

    boolean isEmpty() {
        return current.isEmpty();
    }

    boolean contains(Address address) {
        return current.contains(address);
    }

    boolean anyHealthy() {
        return current.stream().anyMatch(Address::isHealthy);
    }

    boolean anyReachable() {
        return current.stream().anyMatch(Address::isReachable);
    }

    /** The healthy ones take turns, or else the reachable ones, or else all. */
    Address next() {
        Address next = current.stream()
                .filter(Address::isHealthy)
                .findFirst()
                .or(() -> current.stream().filter(Address::isReachable).findFirst())
                .orElse(current.getFirst());
        Collections.rotate(current, -1 - current.indexOf(next));
        return next;
    }

    private List<InetAddress> resolve() {
        try {
            return List.of(resolver.resolve(name.getHostString()));
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    /** A failed look-up keeps the last addresses, so that an outage of DNS is not one of the server. */
    private void adopt(List<InetAddress> found) {
        lookingUp = false;
        staleAtNanos = loop.nanoTime() + LOOK_UP_EVERY_SECONDS * second.toNanos();
        if (!found.isEmpty()) {
            current.removeIf(known -> !found.contains(known.socket.getAddress()));
            for (InetAddress ip : found) {
                if (current.stream()
                        .noneMatch(known -> known.socket.getAddress().equals(ip))) {
                    current.add(new Address(loop, new InetSocketAddress(ip, name.getPort()), second));
                }
            }
        }
        lookedUp.run();
    }
}
