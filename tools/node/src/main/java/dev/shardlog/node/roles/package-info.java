/** Assembles each role from its module. Start at {@code Roles}. */
package dev.shardlog.node.roles;
