package larkspur.certs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Certificates and keys as files. Each is written whole or not at all, and is durable on return. */
final class Pem {
    private Pem() {}

    static <T> T read(Path file, Class<T> type) throws IOException {
        String text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
        try (PEMParser parser = new PEMParser(new StringReader(text))) {
            Object found = parser.readObject();
            if (type.isInstance(found)) {
                return type.cast(found);
            }
            throw new IOException("it holds something else");
        } catch (IOException e) {
            throw new IOException(file + " is not the file that `larkspur certs` wrote: " + e.getMessage(), e);
        }
    }

    static void write(Path file, X509CertificateHolder certificate) throws IOException {
        write(file, certificate, "rw-r--r--");
    }

    static void write(Path file, PrivateKey key) throws IOException {
        write(file, new JcaPKCS8Generator(key, null), "rw-------");
    }

    /** A temporary file is born with mode 600, so a key is never readable by others. */
    private static void write(Path file, Object content, String mode) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        Path draft = Files.createTempFile(file.getParent(), "." + file.getFileName(), null);
        Files.writeString(draft, text.toString(), StandardOpenOption.SYNC);
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(mode));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent())) {
            folder.force(true);
        }
    }
}
