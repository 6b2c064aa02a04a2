// The last few minutes of one or two figures. Where nothing is known, the line has a gap.

import { CHART_MS, type Watched } from "../cluster/watch";

type Sample = Watched["samples"][number];
type Figure = (sample: Sample) => number | null;

const [WIDTH, HEIGHT] = [600, 100];
const GAP_MS = 5000;
/** Until there is more to show, what there is gets more room. */
const SPAN_MIN_MS = 30_000;

export function Chart(props: {
  samples: Sample[];
  /** The first is filled in, and the second is a faint line. */
  figures: [Figure, Figure?];
  label: (value: number) => string;
}) {
  const { samples, figures, label } = props;
  const end = samples.at(-1)!.time_ms;
  const span = Math.min(CHART_MS, Math.max(SPAN_MIN_MS, end - samples[0].time_ms));
  const values = figures.flatMap((figure) => samples.map((it) => figure?.(it) ?? 0));
  const top = roundUp(Math.max(1, ...values));
  const strokes = (figure?: Figure) => {
    const all: [number, number][][] = [];
    let last = -Infinity;
    for (const sample of samples) {
      const value = figure?.(sample);
      if (value == null) continue;
      if (sample.time_ms - last > GAP_MS) all.push([]);
      all.at(-1)!.push([WIDTH * (1 - (end - sample.time_ms) / span), HEIGHT * (1 - value / top)]);
      last = sample.time_ms;
    }
    return all;
  };
  return (
    <div class="chart" aria-hidden="true">
      <svg viewBox={`0 0 ${WIDTH} ${HEIGHT}`} preserveAspectRatio="none">
        <path class="rule" d={`M0 0H${WIDTH}M0 ${HEIGHT / 2}H${WIDTH}M0 ${HEIGHT}H${WIDTH}`} />
        {strokes(figures[0]).map((points) => (
          <>
            <path class="area" d={`M${points[0][0]} ${HEIGHT}L${points.join("L")}V${HEIGHT}`} />
            <path class="line" d={`M${points.join("L")}h0`} />
          </>
        ))}
        {strokes(figures[1]).map((points) => (
          <path class="line second" d={`M${points.join("L")}`} />
        ))}
      </svg>
      <span class="top">{label(top)}</span>
      <span class="span">{Math.round(span / 1000)} s ago</span>
    </div>
  );
}

/** To a round number, so that the scale seldom moves. */
function roundUp(value: number): number {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 5, 10, 20].find((step) => step * power >= value * 1.05)! * power;
}
