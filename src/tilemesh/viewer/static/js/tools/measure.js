// The straight distance between two tapped points, which may be on different floors.

import { describeError } from "../api.js";
import {
  createButton,
  createCard,
  createDefinitionList,
  createHint,
  createStack,
  updateChildren,
} from "../dom.js";
import { formatLength } from "../format.js";
import { state, updateState, watchState } from "../store.js";
import { fetchVersionedJson } from "../versions.js";
import { createKnownPointsForm } from "./known_points.js";

const END_HINTS = {
  edge: "Measured from the hole's mapped edge, which is inside the red area.",
  bottom: "Measured to the bottom of the drop.",
  ledge: "Measured to a ledge or a sagging rim. The drop is deeper beside it.",
  unmapped_bottom: "The bottom of the drop is not mapped, so it may be deeper.",
  unknown: "Nothing is mapped at a tapped point, so its height is unknown.",
};

function createResult([first, second]) {
  if (!second) return createHint(`Tap the ${first ? "second" : "first"} point.`);
  if (first.error) return createCard("warning", "Measuring failed", createHint(first.error));
  if (!first.kind) return createCard("", "Measuring…");
  const kinds = [...new Set([first.kind, second.kind])];
  const isUnknown = kinds.includes("unknown");
  const bound = kinds.includes("unmapped_bottom") ? "at least " : "";
  const [dx, dy, dz] = first.position.map((value, axis) => second.position[axis] - value);
  return createCard(
    isUnknown ? "warning" : "",
    `Distance: ${bound}${formatLength(Math.hypot(dx, dy, dz))}`,
    createDefinitionList({
      Horizontal: formatLength(Math.hypot(dx, dy)),
      Vertical: isUnknown ? "Unknown" : bound + formatLength(Math.abs(dz)),
    }),
    ...kinds.map((kind) => END_HINTS[kind] && createHint(END_HINTS[kind])),
  );
}

/** Replaces the two taps with the points of the building that they select. */
async function resolveEnds(taps) {
  const [first, second] = taps.map((tap) => tap.position);
  const query = { first, second, floor: taps.map((tap) => tap.floor) };
  const ends = await fetchVersionedJson("measurement", { query }).then(
    (measurement) => measurement.ends,
    (error) => taps.map(() => ({ error: `Cause: ${describeError(error)}.` })),
  );
  if (state.measurement !== taps) return;
  updateState({ measurement: taps.map((tap, index) => ({ ...tap, ...ends[index] })) });
}

export function createMeasureTool() {
  const panel = createStack();
  watchState(["measurement"], () => {
    const clearButton = createButton("Clear", () => updateState({ measurement: [] }));
    updateChildren(panel, createResult(state.measurement), state.measurement.length && clearButton);
  });
  let { atS } = state;
  watchState(["atS"], () => {
    if (atS !== state.atS) updateState({ measurement: [] });
    atS = state.atS;
  });
  const handlePick = (point) => {
    const taps = state.measurement.length === 1 ? [...state.measurement, point] : [point];
    updateState({ measurement: taps });
    if (taps.length === 2) resolveEnds(taps);
  };
  return { label: "Measure", panel: createStack(panel, createKnownPointsForm()), handlePick };
}
