package larkspur.certs;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own CA, in a folder: {@code ca.pem}, {@code ca.key}, and a folder for each certificate that it has issued. */
public final class Authority {
    /** The longest that Apple's systems accept. */
    public static final int DEFAULT_DAYS = 825;

    private static final Duration LIFE = Duration.ofDays(3653);
    /** A machine whose clock is behind can use a new certificate at once. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path dir;
    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    /** Makes the CA if the folder has none. */
    public Authority(Path dir) throws IOException {
        this.dir = dir;
        Path keyFile = dir.resolve("ca.key");
        try {
            if (Files.notExists(file(dir))) {
                if (Files.exists(keyFile)) {
                    throw new IOException(dir + " has ca.key but no ca.pem. Copy that back from any node");
                }
                found(dir, keyFile);
            } else if (Files.notExists(keyFile)) {
                throw new IOException(dir + " has ca.pem but no ca.key. Name the folder in which the CA was made");
            }
            certificate = Pem.read(file(dir), X509CertificateHolder.class);
            key = KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(
                            Pem.read(keyFile, PrivateKeyInfo.class).getEncoded()));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("Can't use the CA in " + dir + ": " + e.getMessage(), e);
        }
    }

    /** What callers are given to trust. */
    public static Path file(Path dir) {
        return dir.resolve("ca.pem");
    }

    public Instant expiry() {
        return certificate.getNotAfter().toInstant();
    }

    /**
     * Writes a new key and a certificate for these host names and addresses, good both for serving and for dialling a peer.
     *
     * @return their folder, which is named after the first
     */
    public Path issue(List<String> names, Instant from, Instant until) throws IOException {
        try {
            KeyPair pair = newKeys();
            GeneralName[] alternatives = names.stream()
                    .map(name -> new GeneralName(
                            IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                    .toArray(GeneralName[]::new);
            X509v3CertificateBuilder draft = draft(
                            certificate.getSubject(), new X500Name("CN=Larkspur node"), pair, from, until)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternatives))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
            X509CertificateHolder issued = sign(draft, key);
            if (!issued.isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate))) {
                throw new IOException("In " + dir + ", ca.key is not the key of ca.pem");
            }
            Path folder = Files.createDirectories(dir.resolve(names.getFirst()));
            Pem.write(file(folder), certificate);
            Pem.write(folder.resolve("key.pem"), pair.getPrivate());
            Pem.write(folder.resolve("cert.pem"), issued);
            return folder;
        } catch (GeneralSecurityException | OperatorCreationException | CertException e) {
            throw new IOException("Can't issue a certificate with the CA in " + dir + ": " + e.getMessage(), e);
        }
    }

    /** Each CA has a name of its own, so that another cluster's is reported as unknown and not as a bad signature. */
    private static void found(Path dir, Path keyFile)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair pair = newKeys();
        X500Name name = new X500Name("CN=Larkspur CA %08x".formatted(RANDOM.nextInt()));
        Instant now = Instant.now();
        X509v3CertificateBuilder draft = draft(name, name, pair, now, now.plus(LIFE))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        Files.createDirectories(dir);
        Pem.write(keyFile, pair.getPrivate());
        Pem.write(file(dir), sign(draft, pair.getPrivate()));
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, X500Name subject, KeyPair pair, Instant from, Instant until)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(from.minus(BACKDATING)),
                        Date.from(until),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws OperatorCreationException {
        return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
