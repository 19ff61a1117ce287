// The cutaway controls of the 3D view, and the time slider of a finished run.

import { fetchJson } from "../api.js";
import { fillChoice, getElement } from "../dom.js";
import { formatClock, formatLength } from "../format.js";
import { getGridSize } from "../grid.js";
import { state, updateState, watchState } from "../store.js";
import { createTask } from "../tasks.js";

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

async function startTimeline() {
  const { t: endS } = await fetchJson("status", { query: { at_s: null } });
  const max = Math.ceil(endS);
  const slider = Object.assign(getElement("time"), { max, value: state.atS ?? max });
  slider.oninput = () => updateState({ atS: slider.valueAsNumber, progress: null, route: null });
  watchState(["atS"], () => {
    getElement("time-value").value = formatClock(Math.min(state.atS ?? endS, endS));
  });
  getElement("timeline").hidden = false;
}

export function startSliders() {
  startCutaway();
  if (!state.layout.is_live) createTask(startTimeline)();
}
