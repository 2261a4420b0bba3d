/**
 * Real threads and sockets: the loop, the peer network, and HTTP servers and clients. Netty's futures go unread here: a write
 * that fails closes its channel, and closing is what is handled.
 */
@NullMarked
package larkspur.transport;

import org.jspecify.annotations.NullMarked;
