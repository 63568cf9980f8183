/**
 * The endpoints of operators. {@code Diagnosis} judges a survey, for health, status and {@code Metrics}.
 *
 * <p>{@code SwitchEndpoint} takes an order once {@code TargetCheck} has passed its backend, which needs {@code Room}
 * and {@code Trials}. {@code PlanEndpoints} steers it from then on. {@code ChangeEndpoints} removes nodes and drains
 * backends.
 */
package dev.shardlog.gateway.operate;
