#!/usr/bin/env python3
"""Draws a line chart as SVG from a CSV of three columns: x, series, y.

The first row names the columns, and the names of the first and last label the axes. For example:

    noise (times kestrel's),allocator,reports (% of streaming)
    1,priced,2.4
    3,priced,4.9

Series keep the order in which they first appear; the first is drawn heaviest. The y axis includes zero.
"""
import argparse
import csv
import math
import sys
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 760, 420
LEFT, TOP, BOTTOM = 56, 72, HEIGHT - 56
FONT_SIZE, LINE_HEIGHT = 13, 17
CHARACTER_WIDTH = 7.5  # a generous guess, since the viewer chooses the font
INK, FAINT_INK, GRID = "#1f2328", "#59636e", "#e3e6ea"
# Told apart with any common colour blindness, and dark enough to read as text.
COLOURS = ["#0072b2", "#d55e00", "#008561", "#b0578c", "#a87400", "#57606a"]
DASHES = ["none", "7 4", "2 4"]
MOST_TICKS = 8
LEAST_TICK_GAP = 36


class Scale:
    """Maps the values from `low` to `high` onto the pixels from `start` to `end`."""

    def __init__(self, low, high, start, end, log=False):
        self.warp = math.log if log else float
        self.low, self.high, self.start, self.end = self.warp(low), self.warp(high), start, end

    def __call__(self, value):
        share = (self.warp(value) - self.low) / (self.high - self.low)
        return round(self.start + share * (self.end - self.start), 1)


def read(path):
    """Returns the x label, the y label, and each series' points in order of x."""
    with open(path, newline="", encoding="utf-8") as file:
        rows = [(line, [cell.strip() for cell in row]) for line, row in enumerate(csv.reader(file), 1) if row]
    if len(rows) < 2 or len(rows[0][1]) != 3:
        raise ValueError("expected a heading of three columns (x, series, y) and rows below it")
    series = {}
    for line, row in rows[1:]:
        try:
            x, name, y = row
            point = float(x), float(y)
        except ValueError:
            raise ValueError(f"line {line}: expected a number, a name and a number") from None
        if not all(map(math.isfinite, point)):
            raise ValueError(f"line {line}: numbers must be finite")
        series.setdefault(name, []).append(point)
    x_label, _, y_label = rows[0][1]
    return x_label, y_label, {name: sorted(points) for name, points in series.items()}


def round_ticks(low, high):
    """Multiples of 1, 2 or 5 times a power of ten that span the range."""
    high = high if high > low else low + 1
    least_step = (high - low) / (MOST_TICKS - 1)
    power = 10 ** math.floor(math.log10(least_step))
    step = next(m * power for m in (1, 2, 5, 10) if m * power >= least_step)
    return [i * step for i in range(math.floor(low / step), math.ceil(high / step) + 1)]


def x_axis(xs, right, log):
    """Returns the scale and its ticks, which are the measured values themselves if there is room."""
    if len(xs) < 2:
        raise ValueError("a line needs at least two values of x")
    if log and xs[0] <= 0:
        raise ValueError("--log-x needs every x to be above zero")
    scale = Scale(xs[0], xs[-1], LEFT + 16, right, log)
    if all(scale(b) - scale(a) >= LEAST_TICK_GAP for a, b in zip(xs, xs[1:])):
        return scale, xs
    if log:
        powers = range(math.floor(math.log10(xs[0])), math.ceil(math.log10(xs[-1])) + 1)
        ticks = [m * 10.0**power for power in powers for m in ((1, 2, 5) if len(powers) <= 5 else (1,))]
    else:
        ticks = round_ticks(xs[0], xs[-1])
    return scale, [tick for tick in ticks if xs[0] <= tick <= xs[-1]]


def spread(heights):
    """Moves labels apart, keeping their order, so that none overlap or fall below the chart."""
    placed = dict(sorted(heights.items(), key=lambda item: item[1]))
    limit = TOP
    for name in placed:
        placed[name] = max(placed[name], limit)
        limit = placed[name] + LINE_HEIGHT
    limit = BOTTOM
    for name in reversed(placed):
        placed[name] = min(placed[name], limit)
        limit = placed[name] - LINE_HEIGHT
    return placed


def element(tag, content=None, **attributes):
    written = " ".join(f'{name.replace("_", "-")}="{value}"' for name, value in attributes.items())
    return f"<{tag} {written}/>" if content is None else f"<{tag} {written}>{escape(content)}</{tag}>"


def text(content, x, y, anchor="start", fill=FAINT_INK, **attributes):
    """Centred on y by arithmetic, because not every viewer supports dominant-baseline."""
    return element("text", content, x=x, y=round(y + FONT_SIZE / 3, 1), text_anchor=anchor, fill=fill, **attributes)


def draw_axes(x, x_ticks, y, y_ticks):
    for tick in y_ticks:
        yield element("line", x1=LEFT, x2=x.end + 8, y1=y(tick), y2=y(tick), stroke=GRID if tick else FAINT_INK)
        yield text(f"{tick:,g}", LEFT - 8, y(tick), "end")
    for tick in x_ticks:
        yield element("line", x1=x(tick), x2=x(tick), y1=BOTTOM, y2=BOTTOM + 5, stroke=FAINT_INK)
        yield text(f"{tick:,g}", x(tick), BOTTOM + 17, "middle")


def draw_series(series, x, y):
    """Each line is named where it ends, which saves the reader a trip to a legend."""
    label_heights = spread({name: y(points[-1][1]) for name, points in series.items()})
    for index, (name, points) in reversed(list(enumerate(series.items()))):
        colour = COLOURS[index % len(COLOURS)]
        pixels = [(x(point[0]), y(point[1])) for point in points]
        yield element("polyline", points=" ".join(f"{px},{py}" for px, py in pixels), fill="none", stroke=colour,
                      stroke_width=3 if index == 0 else 1.75, stroke_linejoin="round",
                      stroke_dasharray=DASHES[index // len(COLOURS) % len(DASHES)])
        for px, py in pixels:
            yield element("circle", cx=px, cy=py, r=4 if index == 0 else 3, fill=colour)
        yield text(name, x.end + 16, label_heights[name], fill=colour, font_weight="bold" if index == 0 else "normal")


def draw(title, x_label, y_label, series, log_x):
    points = [point for line in series.values() for point in line]
    right = round(WIDTH - 32 - CHARACTER_WIDTH * max(map(len, series)))
    x, x_ticks = x_axis(sorted({point[0] for point in points}), right, log_x)
    ys = [0] + [point[1] for point in points]
    y_ticks = round_ticks(min(ys), max(ys))
    y = Scale(y_ticks[0], y_ticks[-1], BOTTOM, TOP)
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}"'
        f' role="img" font-family="Helvetica, Arial, sans-serif" font-size="{FONT_SIZE}">',
        f"<title>{escape(title)}</title>",
        element("rect", width=WIDTH, height=HEIGHT, fill="white"),  # so that it reads on a dark page too
        text(title, 16, 24, fill=INK, font_size=16, font_weight="bold"),
        text(y_label, 16, 48),
        text(x_label + (", log scale" if log_x else ""), (LEFT + right) / 2, BOTTOM + 40, "middle"),
        *draw_axes(x, x_ticks, y, y_ticks),
        *draw_series(series, x, y),
        "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("csv", type=Path)
    parser.add_argument("svg", type=Path, help="the file to write")
    parser.add_argument("--title", required=True)
    parser.add_argument("--log-x", action="store_true", help="space the x axis by ratios")
    args = parser.parse_args()
    try:
        args.svg.write_text(draw(args.title, *read(args.csv), args.log_x), encoding="utf-8")
    except OSError as error:
        sys.exit(f"plot.py: {error}")
    except ValueError as error:
        sys.exit(f"plot.py: {args.csv}: {error}")


if __name__ == "__main__":
    main()
