package larkspur.cli;

import java.io.IOException;

/** Something to do that may block. */
interface Work {
    void run() throws IOException, InterruptedException;
}
