package dev.shardlog.cli;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Searchkit and Vendure, unmodified, serve a storefront while every shard switches there and back. Their scripts work in rounds, as
 * those of {@link StockClientsTest} do: each changes the catalog, and then checks what a shopper sees.
 */
@Tag("outside")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StorefrontsTest {
    @TempDir
    Path dir;

    @Test
    void twoStorefrontsServeThroughASwitchThereAndBack() throws Exception {
        ClientsUnderSwitch clients = new ClientsUnderSwitch(dir);
        clients.run(clients.script("node", "searchkit.js"), clients.script("node", "vendure.js"));
    }
}
