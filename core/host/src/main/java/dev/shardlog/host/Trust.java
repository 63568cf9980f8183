package dev.shardlog.host;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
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

    /** For the JDK's own clients. */
    public SSLContext context() {
        try {
            SSLContext context = SSLContext.getInstance(Tls.PROTOCOL);
            context.init(null, managers().getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException broken) {
            throw new IllegalStateException("every JDK has " + Tls.PROTOCOL, broken);
        }
    }
}
