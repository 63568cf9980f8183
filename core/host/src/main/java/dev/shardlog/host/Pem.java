package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shardlog.runtime.Failure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Reads certificates and keys from PEM files. No error quotes a file, since the wrong one may hold a secret. */
public final class Pem {
    private Pem() {}

    /** At least one. */
    public static List<X509Certificate> certificates(Path file) {
        try {
            List<X509Certificate> all =
                    CertificateFactory.getInstance("X.509")
                            .generateCertificates(new ByteArrayInputStream(read(file)))
                            .stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (all.isEmpty()) {
                throw Failure.invalid(file + " is empty");
            }
            return all;
        } catch (CertificateException malformed) {
            throw Failure.invalid(file + " does not hold certificates in PEM");
        }
    }

    /** The private key that goes with a certificate. */
    public static PrivateKey key(Path file, X509Certificate certificate) {
        String algorithm = certificate.getPublicKey().getAlgorithm();
        String base64 = new String(read(file), ISO_8859_1).replaceAll("-----(BEGIN|END) PRIVATE KEY-----|\\s", "");
        try {
            return KeyFactory.getInstance(algorithm)
                    .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64)));
        } catch (GeneralSecurityException | IllegalArgumentException malformed) {
            throw Failure.invalid(file + " does not hold an unencrypted " + algorithm + " key in PKCS #8 PEM");
        }
    }

    private static byte[] read(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException unreadable) {
            throw Failure.invalid(
                    "cannot read " + file + " (" + unreadable.getClass().getSimpleName() + ")");
        }
    }
}
