package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.random.RandomGenerator;

/** A rate over time: points of {@code [time, rate]} joined by straight lines, level before and after them. */
public final class Curve {
    private final double[][] points;
    private final double peak;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Curve(double[][] points) {
        Rules.that(points.length > 0, "a rate needs at least one [time, rate] point");
        for (int i = 0; i < points.length; i++) {
            Rules.that(points[i] != null && points[i].length == 2, "each point of a rate is [time, rate]");
            Rules.notNegative(points[i][1], "a rate");
            Rules.that(i == 0 || points[i][0] >= points[i - 1][0], "the times of a rate must not fall");
        }
        this.points = points.clone();
        this.peak = Arrays.stream(points).mapToDouble(point -> point[1]).max().orElseThrow();
    }

    public double at(double timeS) {
        if (timeS < points[0][0]) {
            return points[0][1];
        }
        for (int i = 1; i < points.length; i++) {
            if (timeS < points[i][0]) {
                double part = (timeS - points[i - 1][0]) / (points[i][0] - points[i - 1][0]);
                return points[i - 1][1] + part * (points[i][1] - points[i - 1][1]);
            }
        }
        return points[points.length - 1][1];
    }

    Curve times(double factor) {
        return new Curve(Arrays.stream(points)
                .map(point -> new double[] {point[0], point[1] * factor})
                .toArray(double[][]::new));
    }

    public double peak() {
        return peak;
    }

    /** When the rate first reaches its peak. */
    public double peakAtS() {
        return Arrays.stream(points)
                .max(Comparator.comparingDouble(point -> point[1]))
                .orElseThrow()[0];
    }

    /**
     * The next time of a Poisson process at {@code scale} times this rate, or infinity if there is none before
     * {@code endS}. It draws at the peak rate and thins, which is exact on slopes too.
     */
    public double next(double afterS, double endS, double scale, RandomGenerator random) {

        double timeS = afterS;
        do {
            timeS += random.nextExponential() / (peak * scale);
            if (!(timeS < endS)) {
                return Double.POSITIVE_INFINITY;
            }
        } while (random.nextDouble() * peak >= at(timeS));
        return timeS;
    }
}
