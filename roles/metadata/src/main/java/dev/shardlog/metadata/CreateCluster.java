package dev.shardlog.metadata;

import dev.shardlog.cluster.Command;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;

/** An operator's word, to one member, that the members' disks are empty because the cluster is new. */
@WireName("metadata.create-cluster")
public record CreateCluster(Command.Create first) implements Request<Done> {
    /** Only this member takes it, so that two operators at once cannot begin two histories. */
    public static Address founder(Collection<Address> members) {
        return Collections.min(members, Comparator.comparing(Address::toString));
    }
}
