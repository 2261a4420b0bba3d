package larkspur.spi;

/**
 * A state that can bring into the CPU's cache what rules will read of it. It has left the cache while a provider worked, and a short loop
 * over many states fetches them side by side, where rules would wait for one object after another.
 */
public interface Prefetchable {
    /** Reads a word of each part. The result means nothing, but the compiler would drop reads that have none. */
    long prefetch();
}
