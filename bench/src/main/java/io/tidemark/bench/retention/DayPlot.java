package io.tidemark.bench.retention;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Collects the samples of a day, and draws disk use above offsets on one time axis, as SVG. */
final class DayPlot {
  private static final int WIDTH = 960;
  private static final int LEFT = 60;
  private static final int PLOT_WIDTH = 720;
  private static final int PANEL_HEIGHT = 220;
  private static final int DISK_TOP = 130;
  private static final int OFFSET_TOP = 400;
  private static final int HEIGHT = 670;
  private static final List<String> COLORS = List.of("#000000", "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00");

  private record Point(double hour, double value) {}

  private final Map<String, List<Point>> percentSeries = new LinkedHashMap<>();
  private final Map<String, List<Point>> offsetSeries = new LinkedHashMap<>();
  private final Map<String, Double> hoursByEvent = new LinkedHashMap<>();
  private double lastHour = 1;

  void addPercentage(String series, double hour, double percent) {
    percentSeries.computeIfAbsent(series, _ -> new ArrayList<>()).add(new Point(hour, percent));
    lastHour = Math.max(lastHour, hour);
  }

  void addOffset(String series, double hour, long offset) {
    offsetSeries.computeIfAbsent(series, _ -> new ArrayList<>()).add(new Point(hour, offset / 1000.0));
  }

  /** Marks the first occurrence of an event. Names and labels are constants that need no XML escaping. */
  void addEvent(String label, double hour) {
    hoursByEvent.putIfAbsent(label, hour);
  }

  String renderSvg() {
    StringBuilder svg = new StringBuilder();
    appendLine(svg, "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' "
        + "font-size='12'><rect width='100%%' height='100%%' fill='white'/>", WIDTH, HEIGHT);
    int row = 0;
    for (Map.Entry<String, Double> event : hoursByEvent.entrySet()) {
      double x = toX(event.getValue());
      int y = 14 + 14 * (row++ % 7);
      appendLine(svg, "<path d='M%.1f %dV%d' stroke='#aaa' stroke-dasharray='3'/><text x='%.1f' y='%d'>%s</text>", x,
          y - 10, OFFSET_TOP + PANEL_HEIGHT, x + 3, y, event.getKey());
    }
    appendPanel(svg, "Percent of the disk", DISK_TOP, 100, percentSeries);
    double maxOffset = offsetSeries.values().stream().flatMap(List::stream).mapToDouble(Point::value).max().orElse(1);
    appendPanel(svg, "Offset, in thousands", OFFSET_TOP, Math.ceil(maxOffset / 100) * 100, offsetSeries);
    for (int hour = 0; hour <= lastHour; hour += 2) {
      appendLine(svg, "<text x='%.1f' y='%d' text-anchor='middle'>%d h</text>", toX(hour),
          OFFSET_TOP + PANEL_HEIGHT + 18, hour);
    }
    return svg.append("</svg>\n").toString();
  }

  private void appendPanel(StringBuilder svg, String title, int top, double maxValue, Map<String, List<Point>> series) {
    appendLine(svg, "<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 8, title);
    for (int step = 0; step <= 5; step++) {
      int y = top + PANEL_HEIGHT - step * PANEL_HEIGHT / 5;
      appendLine(svg, "<path d='M%d %dh%d' stroke='#e4e4e4'/><text x='%d' y='%d' text-anchor='end'>%.0f</text>", LEFT,
          y, PLOT_WIDTH, LEFT - 6, y + 4, maxValue * step / 5);
    }
    int index = 0;
    for (Map.Entry<String, List<Point>> line : series.entrySet()) {
      String color = COLORS.get(index % COLORS.size());
      String points = line.getValue().stream().map(point -> String.format(Locale.ROOT, "%.1f,%.1f", toX(point.hour()),
          top + PANEL_HEIGHT * (1 - point.value() / maxValue))).collect(Collectors.joining(" "));
      appendLine(svg, "<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", points, color);
      appendLine(svg, "<text x='%d' y='%d' fill='%s'>%s</text>", LEFT + PLOT_WIDTH + 12, top + 14 + 18 * index++, color,
          line.getKey());
    }
  }

  private double toX(double hour) {
    return LEFT + PLOT_WIDTH * hour / lastHour;
  }

  private static void appendLine(StringBuilder svg, String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
