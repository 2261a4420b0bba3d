/** Real threads and sockets: the loop, the peer network, and HTTP servers and clients. */
@NullMarked
package larkspur.transport;

import org.jspecify.annotations.NullMarked;
