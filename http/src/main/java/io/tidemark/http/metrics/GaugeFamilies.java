package io.tidemark.http.metrics;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Builds gauges and counters that each have one series per item. */
final class GaugeFamilies<T> {
  private final List<T> items;
  private final List<Labels> labels;
  private final Consumer<MetricSnapshot> sink;

  GaugeFamilies(List<T> items, Function<T, Labels> toLabels, Consumer<MetricSnapshot> sink) {
    this.items = items;
    this.sink = sink;
    labels = items.stream().map(toLabels).toList();
  }

  GaugeFamilies<T> addGauge(String name, String help, ToDoubleFunction<T> toValue) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    for (int index = 0; index < items.size(); index++) {
      gauge.dataPoint(new GaugeDataPointSnapshot(toValue.applyAsDouble(items.get(index)), labels.get(index), null));
    }
    sink.accept(gauge.build());
    return this;
  }

  GaugeFamilies<T> addCounter(String name, String help, ToDoubleFunction<T> toValue) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    for (int index = 0; index < items.size(); index++) {
      counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder().labels(labels.get(index))
          .value(toValue.applyAsDouble(items.get(index))).build());
    }
    sink.accept(counter.build());
    return this;
  }

  GaugeFamilies<T> addFlag(String name, String help, Predicate<T> isSet) {
    return addGauge(name, help, item -> isSet.test(item) ? 1 : 0);
  }
}
