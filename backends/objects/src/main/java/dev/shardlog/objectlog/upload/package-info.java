/** Stores appends in shared objects, and again in windows. Start at {@code UploadIntake}. */
package dev.shardlog.objectlog.upload;
