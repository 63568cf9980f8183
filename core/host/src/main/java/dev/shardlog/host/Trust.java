package dev.shardlog.host;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;

/** The certificate authorities whose word is taken for who is at the other end of a TLS connection. */
public final class Trust {
    /** The authorities that the JDK trusts. */
    public static final Trust SYSTEM = new Trust(List.of());

    private final List<X509Certificate> authorities;

    private Trust(List<X509Certificate> authorities) {
        this.authorities = authorities;
    }

    /** Only the authorities in a PEM file, such as a cluster's {@code ca.pem}. */
    public static Trust of(Path pem) {
        return new Trust(Pem.certificates(pem));
    }

    /** A chain's own certificate and then its issuers, as far as they are known here. */
    List<X509Certificate> pathOf(List<X509Certificate> chain) {
        List<X509Certificate> issuers = new ArrayList<>(chain.subList(1, chain.size()));
        issuers.addAll(authorities);
        List<X509Certificate> path = new ArrayList<>(List.of(chain.getFirst()));
        while (!authorities.contains(path.getLast())) {
            X509Certificate step = path.getLast();
            // An issuer that has been renewed may be listed twice.
            Optional<X509Certificate> issuer = issuers.stream()
                    .filter(candidate -> hasSigned(candidate, step))
                    .max(Comparator.comparing(X509Certificate::getNotAfter));
            if (issuer.isEmpty()) {
                break;
            }
            issuers.removeIf(candidate -> hasSigned(candidate, step));
            path.add(issuer.get());
        }
        return path;
    }

    /** An authority may keep its name when it gets a new key. */
    private static boolean hasSigned(X509Certificate issuer, X509Certificate certificate) {
        try {
            certificate.verify(issuer.getPublicKey());
            return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
        } catch (GeneralSecurityException otherKey) {
            return false;
        }
    }

    List<X509Certificate> authorities() {
        return authorities;
    }

    boolean includes(Trust other) {
        return authorities.containsAll(other.authorities);
    }

    public TrustManagerFactory managers() {
        try {
            KeyStore store = null;
            if (!authorities.isEmpty()) {
                store = KeyStore.getInstance(KeyStore.getDefaultType());
                store.load(null, null);
                for (X509Certificate authority : authorities) {
                    store.setCertificateEntry("authority-" + store.size(), authority);
                }
            }
            TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(store);
            return managers;
        } catch (GeneralSecurityException | IOException broken) {
            throw new IllegalStateException("the JDK cannot check certificates", broken);
        }
    }
}
