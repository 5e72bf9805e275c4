// The one place that talks to uPlot. A chart is an element that draws the model it was last given:
//
//   x, y     each { range: [least, greatest], kind: "time" | "linear" | "log", label?, unit? }
//   bands    [{ colour, opacity, dashed?, faint?, points: [[x, lo, hi], ...] }]
//   lines    [{ colour, dashed?, points: [[x, y], ...] }]
//   shades   [{ colour, from, until }], which fill the plot's height
//   dots     [{ colour, radius, hollow?, x, y }]
//   small    whether it is a sparkline, with no axes
//
// A colour is the name of a variable of theme.css. A point with only an x breaks its band or line.

import uPlot from "../lib/uplot.js";
import { html } from "../ui/dom.js";
import { axisOptions, scaleOptions } from "./axes.js";

const DASHES = [5, 4];

/** So sparse that the two edges of a narrow band cannot fill each other's gaps. */
const EDGE_DASHES = [2, 6];

/** In this mode of uPlot.join, a break lasts until its own series has a point again. */
const EXPAND_NULLS = 2;
const FAINT_OPACITY = 0.45;
const SHADE_OPACITY = 0.14;

export function chart(description, model) {
  const attributes = { role: "img", "aria-label": description };
  const whole = { bands: [], lines: [], shades: [], dots: [], ...model };
  return html(model.small ? "leeway-chart.sparkline" : "leeway-chart", {
    ...attributes,
    model: whole,
  });
}

/** Where the pointer is over the chart in this element, as `x` and `y` and in pixels, or null. */
export function pointerIn(container) {
  return container.querySelector("leeway-chart")?.pointer ?? null;
}

class Chart extends HTMLElement {
  #model;
  #size = null;
  #plot = null;

  /** What the plot was made for. Data can be replaced, but series and axes cannot. */
  #shape = "";

  #resizes = new ResizeObserver(([{ contentRect }]) => {
    this.#size = { width: Math.floor(contentRect.width), height: Math.floor(contentRect.height) };
    this.#draw();
  });

  get model() {
    return this.#model;
  }

  set model(model) {
    this.#model = model;
    this.#draw();
  }

  get pointer() {
    const plot = this.#plot;
    const { left = -1, top } = plot?.cursor ?? {};
    if (left < 0) {
      return null;
    }
    const distancePx = ({ x, y }) =>
      Math.hypot(plot.valToPos(x, "x") - left, plot.valToPos(y, "y") - top);
    return { x: plot.posToVal(left, "x"), distancePx };
  }

  connectedCallback() {
    this.#resizes.observe(this);
  }

  disconnectedCallback() {
    this.#resizes.disconnect();
    this.#plot?.destroy();
    this.#plot = this.#size = null;
    this.#shape = "";
  }

  #draw() {
    if (!this.#size?.width || !this.#size.height) {
      return;
    }
    const { x, y, bands, lines } = this.#model;
    const styles = [bands, lines].map((marks) => marks.map(({ points, ...style }) => style));
    const shape = JSON.stringify([this.#size, x.kind, y.kind, styles]);
    const tables = [
      [x.range, [null, null]],
      ...bands.map(({ points }) => columns(points, 3)),
      ...lines.map(({ points }) => columns(points, 2)),
    ];
    const data = uPlot.join(
      tables,
      tables.map((table) => table.map(() => EXPAND_NULLS)),
    );
    if (shape === this.#shape) {
      this.#plot.setData(data);
    } else {
      this.#plot?.destroy();
      this.#plot = new uPlot(this.#options(), data, this);
      this.#shape = shape;
    }
  }

  /** The first series after x is empty. It makes the axes appear when there is no other. */
  #options() {
    const { x, y, bands, lines, small } = this.#model;
    const stroke = ({ colour, dashed, faint }, width) => ({
      stroke: () => colourOf(colour, faint ? FAINT_OPACITY : 1),
      dash: dashed ? DASHES : [],
      width,
      points: { show: false },
    });
    const edge = (band) => ({
      ...stroke(band, small ? 0.75 : 1.5),
      dash: band.dashed ? EDGE_DASHES : [],
    });
    return {
      ...this.#size,
      padding: small ? [1, 0, 1, 0] : [8, 24, 0, 0],
      legend: { show: false },
      select: { show: false },
      cursor: { show: !small, y: false, points: { show: false }, drag: { x: false, y: false } },
      scales: {
        x: scaleOptions(x, () => this.#model.x.range),
        y: scaleOptions(y, () => this.#model.y.range),
      },
      axes: small
        ? [{ show: false }, { show: false }]
        : [axisOptions("x", x, colourOf), axisOptions("y", y, colourOf)],
      series: [
        {},
        { show: false },
        ...bands.flatMap((band) => [edge(band), edge(band)]),
        ...lines.map((line) => stroke(line, line.dashed ? 1.5 : 2)),
      ],
      bands: bands.map(({ colour, opacity }, index) => ({
        series: [2 * index + 3, 2 * index + 2],
        fill: () => colourOf(colour, opacity),
      })),
      hooks: {
        drawClear: [(plot) => within(plot, () => drawShades(plot, this.#model.shades))],
        draw: [(plot) => within(plot, () => drawDots(plot, this.#model.dots))],
      },
    };
  }
}

customElements.define("leeway-chart", Chart);

const theme = getComputedStyle(document.documentElement);
const darkness = matchMedia("(prefers-color-scheme: dark)");
const colours = new Map();
darkness.addEventListener("change", () => colours.clear());

/** The theme's colours all have six hexadecimal digits. Reading one is slow, so they are kept. */
function colourOf(name, opacity = 1) {
  if (!colours.has(name)) {
    colours.set(name, theme.getPropertyValue(`--${name}`).trim());
  }
  const alpha = Math.round(255 * opacity);
  return colours.get(name) + alpha.toString(16).padStart(2, "0");
}

function columns(points, count) {
  return Array.from({ length: count }, (_, column) => points.map((point) => point[column] ?? null));
}

function within({ ctx, bbox }, draw) {
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  draw();
  ctx.restore();
}

function drawShades(plot, shades) {
  const { ctx, bbox } = plot;
  for (const { colour, from, until } of shades) {
    const [left, right] = [from, until].map((x) => Math.round(plot.valToPos(x, "x", true)));
    ctx.fillStyle = colourOf(colour, SHADE_OPACITY);
    ctx.fillRect(left, bbox.top, Math.max(1, right - left), bbox.height);
  }
}

function drawDots(plot, dots) {
  const { ctx } = plot;
  ctx.setLineDash([]);
  ctx.lineWidth = uPlot.pxRatio;
  for (const { colour, radius, hollow, x, y } of dots) {
    const centre = [plot.valToPos(x, "x", true), plot.valToPos(y, "y", true)];
    ctx.beginPath();
    ctx.arc(...centre, radius * uPlot.pxRatio, 0, 2 * Math.PI);
    ctx.fillStyle = colourOf(colour, hollow ? 0 : 1);
    ctx.strokeStyle = colourOf(hollow ? colour : "card");
    ctx.fill();
    ctx.stroke();
  }
}
