// A line chart of the readings, which follows its box and the colour scheme.
import { number, short } from "../format.js";
import uPlot from "../uPlot.esm.js";
import { SPAN_S } from "./readings.js";

const HEIGHT = 190;

export class Chart {
  element = document.createElement("div");
  #plot;
  #lines;
  #points;
  #resizing;
  #ended = new AbortController();

  /** Each line has the `name` of a reading, a `label` and the `colour` of a CSS variable. The axis goes up to `least` or more. */
  constructor(lines, least, spanS = SPAN_S) {
    this.#lines = lines;
    this.element.className = "chart";
    const axis = {
      stroke: () => this.#colour("quiet"),
      font: "11px Inter, system-ui, sans-serif",
      ticks: { show: false },
    };
    this.#plot = new uPlot(
      {
        width: 300,
        height: HEIGHT,
        padding: [8, 8, 0, 0],
        cursor: { y: false, drag: { x: false } },
        legend: { markers: { width: 0, fill: (_, index) => `var(--${lines[index - 1]?.colour})` } },
        scales: {
          // It starts a minute wide, so that a console that was just opened has more than a speck to show.
          x: { range: (_, first, last) => [Math.min(Math.max(first, last - spanS), last - 60), last] },
          y: { range: (_, __, most) => [0, Math.max(least, (most ?? 0) * 1.15)] },
        },
        axes: [
          { ...axis, size: 26, space: 80, grid: { show: false }, values: (_, ticks) => ticks.map(clock) },
          {
            ...axis,
            size: 42,
            grid: { width: 1, stroke: () => this.#colour("line") },
            values: (_, ticks) => ticks.map(short),
          },
        ],
        series: [
          {
            label: "Time",
            value: (_, seconds, __, hovered) =>
              clock((hovered == null ? this.#points?.at(-1)?.seconds : seconds) ?? Date.now() / 1000),
          },
          ...lines.map(({ name, label, colour, dash }) => ({
            label,
            dash,
            width: 2,
            stroke: () => this.#colour(colour),
            // A lone reading has no neighbour to draw a line to.
            points: {
              show: false,
              size: 4,
              fill: () => this.#colour(colour),
              filter: (plot, index) => lone(plot.data[index]),
            },
            value: (_, value, __, hovered) => number(hovered == null ? this.#points?.at(-1)?.[name] : value),
          })),
        ],
      },
      this.#columns([]),
      this.element,
    );
    this.#resizing = new ResizeObserver(
      ([box]) => box.contentRect.width && this.#plot.setSize({ width: box.contentRect.width, height: HEIGHT }),
    );
    this.#resizing.observe(this.element);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.#plot.redraw(), this.#ended);
  }

  destroy() {
    this.#ended.abort();
    this.#resizing.disconnect();
    this.#plot.destroy();
  }

  /** Returns the element, for a template to place. */
  showing(points) {
    if (points !== this.#points) {
      this.#points = points;
      this.#plot.setData(this.#columns(points));
    }
    return this.element;
  }

  #columns(points) {
    return ["seconds", ...this.#lines.map((line) => line.name)].map((name) =>
      points.map((point) => point[name] ?? null),
    );
  }

  /** A canvas can't read light-dark(), so an element resolves it. */
  #colour(name) {
    this.element.style.borderColor = `var(--${name})`;
    return getComputedStyle(this.element).borderColor;
  }
}

function lone(values) {
  return [...values.keys()].filter((at) => values[at] != null && values[at - 1] == null && values[at + 1] == null);
}

function clock(seconds) {
  return new Date(seconds * 1000).toLocaleTimeString(undefined, { hourCycle: "h23" });
}
