// Divides a route into the parts that the overlay draws and labels.

import { LEVEL_TOLERANCE_M } from "../grid.js";
import { findDeckSide, findPointFloor } from "../plan_data.js";
import { state } from "../store.js";

/** By the route's list of stretches, in the order of drawing. The last covers the others. */
export const STRETCH_STYLES = {
  unverified_stretches: { label: "Not verified", color: "#d97a00", dash: [9, 7] },
  drop_stretches: { label: "Beside a drop", color: "#b3121f", dash: [] },
  hazard_stretches: { label: "Passes a hazard", color: "#7a0bb5", dash: [] },
};

function reachesLevel({ floor, points }) {
  const levelM = state.layout.floors[floor].level_m;
  return points.some((point) => Math.abs(point[2] - levelM) <= LEVEL_TOLERANCE_M);
}

/**
 * Splits a route into segments that each stay on one plan and share their end points.
 *
 * Stairs can pass from one floor's plan to the other's and back. Such a part stays in its segment,
 * so that no label names a floor to which the route does not lead.
 */
export function splitSegments(points) {
  const segments = [];
  points.forEach((position, index) => {
    const [floor, last, earlier] = [findPointFloor(position), segments.at(-1), segments.at(-2)];
    const deckSide = findDeckSide({ floor, position });
    const isOn = (segment) => segment?.floor === floor && segment.deckSide === deckSide;
    last?.points.push(position);
    if (isOn(last)) return;
    if (isOn(earlier) && last.floor !== floor && !last.deckSide && !reachesLevel(last)) {
      earlier.points.push(...segments.pop().points.slice(1));
    } else {
      segments.push({ floor, deckSide, firstIndex: index, points: [position] });
    }
  });
  return segments;
}

/** Returns the points of `segment` that lie in each of `stretches`, where there are any. */
export function intersectStretches({ firstIndex, points }, stretches) {
  return stretches
    .filter((stretch) => stretch.last_index >= firstIndex)
    .map(({ first_index: first, last_index: last }) =>
      points.slice(Math.max(first - firstIndex, 0), last - firstIndex + 1),
    )
    .filter((part) => part.length > 1 || (part.length && points.length === 1));
}
