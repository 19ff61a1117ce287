// The cutaway controls of the 3D view, and the time slider of a finished run.

import { fetchJson } from "../api.js";
import { fillChoice, getElement } from "../dom.js";
import { formatClock, formatLength } from "../format.js";
import { getGridSize } from "../grid.js";
import { state, updateState, watchState } from "../store.js";
import { createTask } from "../tasks.js";

/** A longer time between the last flight and the end of the record takes one position. */
const MAX_FINAL_GAP_S = 120;

function startCutaway() {
  const options = [
    [true, "This floor"],
    [false, "With floors below"],
  ];
  fillChoice(getElement("isolation-choice"), options, state.isIsolated, (isIsolated) =>
    updateState({ isIsolated }),
  );
  const floorHeightsM = state.layout.floors.map((floor) => floor.top_m - floor.level_m);
  for (const [id, key, max] of [
    ["cut-height", "cutHeightM", Math.max(...floorHeightsM) + 0.5],
    ["cut-depth", "cutDepthM", getGridSize()[1]],
  ]) {
    const slider = Object.assign(getElement(id), { max, value: state[key] });
    slider.oninput = () => updateState({ [key]: slider.valueAsNumber });
    watchState([key], () => {
      getElement(`${id}-value`).value = formatLength(state[key]);
    });
  }
  watchState(["view"], () => {
    getElement("scene-controls").hidden = state.view !== "scene";
  });
}

/** Returns the spans of whole seconds that the slider covers. They leave out the gaps. */
function listSpans(flightsS, endS) {
  const spans = flightsS.map(([startS, stopS]) => [Math.floor(startS), Math.floor(stopS)]);
  const last = spans.at(-1);
  if (endS - last[1] <= MAX_FINAL_GAP_S) last[1] = Math.ceil(endS);
  else spans.push([Math.ceil(endS), Math.ceil(endS)]);
  return spans;
}

function convertToTime(spans, position) {
  for (const [startS, stopS] of spans) {
    if (position <= stopS - startS) return startS + position;
    position -= stopS - startS + 1;
  }
}

function convertToPosition(spans, t) {
  const countPositions = ([startS, stopS]) => Math.max(0, Math.min(t, stopS) - startS + 1);
  return spans.reduce((sum, span) => sum + countPositions(span), -1);
}

async function startTimeline() {
  const { t: endS } = await fetchJson("status", { query: { at_s: null } });
  const spans = listSpans((await fetchJson("timeline")).flights_s, endS);
  const [max, value] = [Infinity, state.atS ?? Infinity].map((t) => convertToPosition(spans, t));
  const slider = Object.assign(getElement("time"), { max, value });
  slider.oninput = () =>
    updateState({ atS: convertToTime(spans, slider.valueAsNumber), progress: null, route: null });
  watchState(["atS"], () => {
    getElement("time-value").value = formatClock(Math.min(state.atS ?? endS, endS));
  });
  getElement("timeline").hidden = false;
}

export function startSliders() {
  startCutaway();
  if (!state.layout.is_live) createTask(startTimeline)();
}
