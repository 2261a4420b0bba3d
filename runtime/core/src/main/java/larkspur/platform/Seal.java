package larkspur.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts with the cluster's secret, which also proves that the sender knows it. The purpose keeps kinds of message apart. */
public record Seal(String secret, String purpose) {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    /** What sealing adds to a text. */
    public static final int ADDED_BYTES = NONCE_BYTES + TAG_BYTES;

    /** The JVM uses the processor's instructions for GCM only after thousands of calls, and is 15 times slower until then. */
    private static final int PIECE_BYTES = 1024;

    /** The two messages of a join. The number is their format. */
    public static Seal ofApplications(String secret) {
        return new Seal(secret, "larkspur application 1");
    }

    public static Seal ofWelcomes(String secret) {
        return new Seal(secret, "larkspur welcome 2");
    }

    /** For the value of one of the cluster's settings. */
    public static Seal ofSetting(String secret, String name) {
        return new Seal(secret, "larkspur setting 1 " + name);
    }

    /** For one file of a backup. Each has a key of its own, so none can pass for another. */
    public static Seal ofBackupFile(String secret, String name) {
        return new Seal(secret, "larkspur backup 1 " + name);
    }

    public byte[] close(byte[] plain) {
        byte[] nonce = new byte[NONCE_BYTES];
        new SecureRandom().nextBytes(nonce);
        return close(plain, nonce);
    }

    /** Equal texts give equal bytes, which can be compared without the secret. The nonce is a MAC of the text, so only those share one. */
    public byte[] closeRepeatably(byte[] plain) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(new Seal(secret, purpose + " nonce").key(), mac.getAlgorithm()));
            return close(plain, Arrays.copyOf(mac.doFinal(plain), NONCE_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private byte[] close(byte[] plain, byte[] nonce) {
        try {
            Cipher cipher = cipher(Cipher.ENCRYPT_MODE, nonce);
            byte[] sealed = Arrays.copyOf(nonce, NONCE_BYTES + plain.length + TAG_BYTES);
            int end = NONCE_BYTES;
            for (int start = 0; start < plain.length; start += PIECE_BYTES) {
                end += cipher.update(plain, start, Math.min(PIECE_BYTES, plain.length - start), sealed, end);
            }
            cipher.doFinal(sealed, end);
            return sealed;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Empty if it was made with another secret or for another purpose, or has been changed. */
    public Optional<byte[]> open(byte[] sealed) {
        if (sealed.length < NONCE_BYTES + TAG_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    cipher(Cipher.DECRYPT_MODE, sealed).doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES));
        } catch (AEADBadTagException e) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Whether it holds no bytes, which takes no secret to tell. */
    public static boolean isEmpty(byte[] sealed) {
        return sealed.length == NONCE_BYTES + TAG_BYTES;
    }

    @Override
    public String toString() {
        return purpose;
    }

    private byte[] key() {
        return sha256((purpose + "\n" + secret).getBytes(UTF_8));
    }

    private Cipher cipher(int mode, byte[] startsWithNonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(key(), "AES"),
                new GCMParameterSpec(TAG_BYTES * Byte.SIZE, startsWithNonce, 0, NONCE_BYTES));
        return cipher;
    }
}
