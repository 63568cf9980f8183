# What indexers send to the disk, and leave for the collector

To be completed with the measurements.
