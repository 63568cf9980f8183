package dev.shardlog.node.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.host.Pem;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority: {@code ca.pem} and {@code ca.key} in one folder. Keys are ECDSA on P-256. */
public final class Authority {
    public static final String CERTIFICATE = "ca.pem";
    public static final String KEY = "ca.key";
    public static final Duration NODE_LIFE = Duration.ofDays(825);

    static final String NODE_CERTIFICATE = "node.pem";
    static final String NODE_KEY = "node.key";

    private static final Duration LIFE = Duration.ofDays(3650);

    /** A machine whose clock is behind must still accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final int SERIAL_BITS = 127;
    private static final int NAME_BYTES = 8;
    private static final int PEM_COLUMNS = 64;

    private final Path dir;
    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(Path dir) {
        this.dir = dir;
        // During a change of authority the file holds two, in either order.
        this.certificate = Pem.certificates(dir.resolve(CERTIFICATE)).stream()
                .filter(each -> each.getPublicKey().getAlgorithm().equals("EC"))
                .filter(each -> belongTogether(Pem.key(dir.resolve(KEY), each), each.getPublicKey()))
                .findFirst()
                .orElseThrow(() -> Failure.invalid(
                        dir.resolve(KEY) + " must be an EC key whose certificate is in " + dir.resolve(CERTIFICATE)));
        this.key = Pem.key(dir.resolve(KEY), certificate);
    }

    private static boolean belongTogether(PrivateKey key, PublicKey certified) {
        try {
            Signature signature = Signature.getInstance("SHA256withECDSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            return signature.verify(signed);
        } catch (GeneralSecurityException otherCurve) {
            return false;
        }
    }

    public static Authority open(Path dir) {
        return new Authority(dir);
    }

    /** It never replaces one that exists. */
    public static Authority create(Path dir) throws IOException {
        if (Files.exists(dir.resolve(CERTIFICATE)) || Files.exists(dir.resolve(KEY))) {
            throw Failure.conflict(dir + " holds a certificate authority already");
        }
        try {
            KeyPair keys = newKeys();
            X500Principal name = new X500Principal("CN=shardlog authority " + Secrets.random(NAME_BYTES));
            X509v3CertificateBuilder draft = draft(name, name, keys.getPublic(), LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            write(dir, KEY, keys, CERTIFICATE, sign(draft, keys.getPrivate()));
            return new Authority(dir);
        } catch (GeneralSecurityException | OperatorCreationException broken) {
            throw new IllegalStateException("every JDK signs with P-256", broken);
        }
    }

    /** Whether a file of trusted certificates has this authority's key. */
    boolean isIn(Path trusted) {
        return Pem.certificates(trusted).stream()
                .anyMatch(each -> each.getPublicKey().equals(certificate.getPublicKey()));
    }

    /** Writes a new key, its certificate for these names and IP addresses, and a copy of {@code ca.pem}. */
    public void issue(List<String> hosts, Duration life, Path out) throws IOException {
        GeneralNames names =
                new GeneralNames(hosts.stream().map(Authority::nameOf).toArray(GeneralName[]::new));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = newKeys();
            // With no common name, only the names above can match a host.
            X500Principal subject = new X500Principal("O=shardlog node");
            X509v3CertificateBuilder draft = draft(
                            certificate.getSubjectX500Principal(), subject, keys.getPublic(), life)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, names)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            write(out, NODE_KEY, keys, NODE_CERTIFICATE, sign(draft, key));
            PrivateFiles.replaceReadable(out.resolve(CERTIFICATE), Files.readString(dir.resolve(CERTIFICATE)));
        } catch (GeneralSecurityException | OperatorCreationException unusable) {
            throw Failure.invalid("cannot sign with " + dir.resolve(KEY) + ", which must be an EC key");
        }
    }

    private static GeneralName nameOf(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
            throw Failure.invalid("'" + host + "' is neither a host's name nor an IP address");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey key, Duration life)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, new SecureRandom()),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.minus(BACKDATING).plus(life)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws OperatorCreationException, IOException {
        return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                .getEncoded();
    }

    private static void write(Path dir, String keyFile, KeyPair keys, String certificateFile, byte[] certificate)
            throws IOException {
        FolderDisk.createDurably(dir.toAbsolutePath());
        PrivateFiles.replace(
                dir.resolve(keyFile), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        PrivateFiles.replaceReadable(dir.resolve(certificateFile), pem("CERTIFICATE", certificate));
    }

    private static String pem(String label, byte[] der) {
        String base64 =
                Base64.getMimeEncoder(PEM_COLUMNS, "\n".getBytes(US_ASCII)).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
    }
}
