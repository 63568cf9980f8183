package dev.shardlog.client.api;

import java.util.List;
import java.util.Map;

/**
 * The settings that can change while a cluster runs.
 *
 * @param settings each value as it would be set
 * @param latestFormat the highest format level that any node knows
 * @param behind the nodes that do not know it
 */
public record SettingList(Map<String, String> settings, int latestFormat, List<String> behind) {}
