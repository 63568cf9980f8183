package dev.shardlog.node.config;

import dev.shardlog.host.Tls;
import dev.shardlog.host.TlsTrial;
import dev.shardlog.host.Trust;
import java.io.IOException;
import java.nio.file.Path;

/** Where a node's PEM files are, relative to its configuration file. */
public record TlsFiles(String ca, String certificate, String key) {
    static final String FOLDER = "tls";

    /** What {@link Authority#issue} writes into {@link #FOLDER}. */
    static final TlsFiles ISSUED = new TlsFiles(
            FOLDER + "/" + Authority.CERTIFICATE,
            FOLDER + "/" + Authority.NODE_CERTIFICATE,
            FOLDER + "/" + Authority.NODE_KEY);

    Tls load(Path configFile) throws IOException {
        Path keyFile = configFile.resolveSibling(key);
        Tls tls = Tls.node(Trust.of(configFile.resolveSibling(ca)), configFile.resolveSibling(certificate), keyFile);
        PrivateFiles.require(keyFile);
        TlsTrial.run(tls, configFile.resolveSibling(certificate));
        return tls;
    }
}
