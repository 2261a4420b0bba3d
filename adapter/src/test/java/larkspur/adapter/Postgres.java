package larkspur.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real PostgreSQL in a temporary folder, on loopback. Tests that need one are skipped where it is not installed. */
public final class Postgres implements AutoCloseable {
    private static final boolean AS_ROOT = System.getProperty("user.name").equals("root");

    /**
     * A dump drops its tables in another order than a running adapter locks them, which would be a deadlock. So a restore first takes every lock,
     * and gives all back whenever it has to wait for one.
     */
    private static final String LOCK_EVERYTHING = """
            DO $$ BEGIN
                LOOP
                    BEGIN
                        SET LOCAL lock_timeout = '50ms';
                        ALTER SEQUENCE renewals NO CYCLE;
                        EXECUTE (SELECT 'LOCK ' || string_agg(tablename, ', ') FROM pg_tables WHERE schemaname = 'public');
                        SET LOCAL lock_timeout = 0;
                        RETURN;
                    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
                        PERFORM pg_sleep(0.05);
                    END;
                END LOOP;
            END $$""";

    private final Path bin;
    private final Path dir;
    private final String port;
    private int databases;
    private Process server;

    public Postgres() throws IOException {
        this(null);
    }

    /** With a primary, it is that one's standby. */
    Postgres(@Nullable Postgres primary) throws IOException {
        bin = findPrograms();
        dir = Files.createTempDirectory("larkspur-postgres-");
        if (AS_ROOT) {
            Files.setOwner(
                    dir, dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        if (primary == null) {
            run("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--no-locale");
        } else {
            run(
                    "pg_basebackup",
                    "--dbname=postgresql://test@" + primary.address(),
                    "--pgdata=data",
                    "--write-recovery-conf",
                    "--checkpoint=fast",
                    "--no-sync");
        }
        port = "" + reservePort();
        start();
    }

    /** Returns the JDBC URL of an empty one. */
    public synchronized String createDatabase() throws IOException {
        String name = "adapter" + ++databases;
        run("createdb", "-h", "127.0.0.1", "-p", port, "-U", "test", name);
        return urlOf(name);
    }

    /** Returns the dump, and keeps it for {@link #restore}. */
    public String dump(String url) throws IOException {
        run("pg_dump", "--clean", "--file=dump", url.substring("jdbc:".length()));
        return Files.readString(dir.resolve("dump"));
    }

    public void restore(String url) throws IOException {
        run(
                "psql",
                "--single-transaction",
                "--set=ON_ERROR_STOP=1",
                "--quiet",
                "--command=" + LOCK_EVERYTHING,
                "--file=dump",
                url.substring("jdbc:".length()));
    }

    String urlOf(String database) {
        return "jdbc:postgresql://%s/%s?user=test".formatted(address(), database);
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    /** Runs a statement in a new session, and returns its first column. */
    List<String> sql(String statement) throws SQLException {
        try (Connection connection = DriverManager.getConnection(urlOf("postgres"))) {
            return new Database.Transaction(connection).query(statement, row -> row.getString(1));
        }
    }

    void set(String setting, String value) throws SQLException {
        sql("ALTER SYSTEM SET %s = '%s'".formatted(setting, value));
        sql("SELECT pg_reload_conf()");
        await().atMost(Duration.ofMinutes(2)).until(() -> sql("SHOW " + setting).contains(value));
    }

    void start() throws IOException {
        server = command("postgres", "-h", "127.0.0.1", "-p", port, "-k", "").start();
        await().atMost(Duration.ofMinutes(2))
                .until(() -> !server.isAlive()
                        || command("pg_isready", "-h", "127.0.0.1", "-p", port)
                                        .start()
                                        .waitFor()
                                == 0);
        assertThat(server.isAlive()).as(Files.readString(dir.resolve("log"))).isTrue();
    }

    /** Stops it with no checkpoint, so that the next start recovers from its log. */
    void crash() throws IOException {
        run("pg_ctl", "stop", "--mode=immediate");
        server.onExit().join();
    }

    @Override
    public void close() throws IOException {
        crash();
        try (Stream<Path> files = Files.walk(dir)) {
            files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
        }
    }

    private void run(String program, String... arguments) throws IOException {
        Process process = command(program, arguments)
                .redirectOutput(ProcessBuilder.Redirect.PIPE)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue())
                .as("%s: %s", program, output)
                .isZero();
    }

    /** The closed connection lingers for a minute, during which the system gives the port only to a server that names it. */
    private static int reservePort() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                var _ = new Socket(free.getInetAddress(), free.getLocalPort())) {
            free.accept().close();
            return free.getLocalPort();
        }
    }

    /** PostgreSQL refuses to run as root. */
    private ProcessBuilder command(String program, String... arguments) {
        List<String> words = new ArrayList<>(
                AS_ROOT ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups") : List.of());
        words.add(bin.resolve(program).toString());
        words.addAll(List.of(arguments));
        ProcessBuilder command =
                new ProcessBuilder(words).directory(dir.toFile()).redirectErrorStream(true);
        command.environment().put("PGDATA", dir.resolve("data").toString());
        return command.redirectOutput(
                ProcessBuilder.Redirect.appendTo(dir.resolve("log").toFile()));
    }

    /** Debian keeps them off the PATH. */
    private static Path findPrograms() throws IOException {
        File[] versions = requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]);
        Optional<Path> initdb = Stream.concat(
                        Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                .map(folder -> Path.of(folder, "initdb")),
                        Stream.of(versions).map(version -> version.toPath().resolve("bin/initdb")))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(initdb.isPresent(), "PostgreSQL is not installed");
        return initdb.get().toRealPath().getParent();
    }
}
